# A pod was ready without its copies

Found by an independent tester (a model).

## Symptom

A pod with an empty volume passed its probe, so the next pod was evicted and shards lost their majority.

## Cause

`/_ready` ignored the node's replicas.

## Fix

It answers `joining` from the start of the process until `MissingCopies` first finds none. Later copies do not count, since a repair would otherwise take
every receiving node out of the load balancer. Groups without a majority do not count either.

## Cost

Such a pod gets no requests until it has its copies.

## Test

`MissingCopiesTest`.
