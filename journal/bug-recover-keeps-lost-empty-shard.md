# Lost empty nodes blocked an intact index

Found by an independent tester (a model). Three new nodes were lost during their first copy. `kavra recover` reported
success, but the move never ended, and new fields and settings got 503.

## Cause

The recovery skipped a shard without survivors. Only the log of its target can end a move, and the move kept the shard in
the map.

## Fix

The recovery makes the source reclaim the partition, and removes the shard unless it owns one. Its partitions of a
generation that is still opening go to other shards. This relies on the expulsion and not on a timeout: a target with any
survivor is recovered, and its log decides.

## Cost

Writes that the target acknowledged between `Activate` and the source's `Drop` have no copy. The plan says so.

## Test

`RecoveryScenarioTest.moveIntoAShardWithoutACopyIsReclaimedAndTheShardRemoved`.
