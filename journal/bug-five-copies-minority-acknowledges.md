# Two of five copies acknowledged a write

Found by an independent tester (a model).

## Symptom

With `number_of_replicas: 4`, two failed nodes stopped the shard. With the other three down, two copies acknowledged a write,
which was lost with their disks.

## Cause

`index.max_voters` was 3 by default, and the metadata group had three voters below nine nodes.

## Fix

Every requested copy votes by default, up to 7. A request for more copies gets 400 unless `max_voters` is set. Stored settings are
not refused, and their shards gain voters by ordinary voter changes. Copies that `cluster.max_group_mb` adds unasked remain search
replicas. The metadata group gets 5 or 7 voters if an index has that many.

## Cost

Writes and read barriers of such indices wait for a larger majority; this was not measured. `max_voters: 3` restores the former
layout. A stored index that gains voters is planned again, which resumes suspended balancing.

## Test

`CopyCountScenarioTest` stops and empties each pair of five nodes. `SearchReplicaPlacementTest` covers the counts and the 400.
