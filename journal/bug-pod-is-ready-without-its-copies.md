# A pod was ready without its copies

Found by an independent tester (a model).

## Symptom

A pod with an empty volume passed its probe, so the next pod was evicted and shards lost their majority.

## Cause

`/_ready` ignored the node's replicas.

## Fix

It answers `joining` from the start of the process until `MissingCopies` first finds none. Later copies do not count, since a repair would otherwise take
every receiving node out of the load balancer. Groups without a majority do not count either.

A new node that the controller reports as lacking the room does not wait for copies that it never had. A node that replaces a lost volume does, however long that takes:
the shard then has two voters, and the failing probe is all that prevents the eviction of a second one. Health names the node that lacks the room.

## Cost

Such a pod gets no requests until it has its copies.

## Test

`MissingCopiesTest`.
