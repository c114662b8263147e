# An index with only a damaged copy could not be deleted

Found by an independent tester (a model). The only replica of a shard had a damaged log. `kavra recover` advised deleting
the index, but the deletion never ended.

## Cause

A deletion skips a shard only if most of its voters are expelled, and a running node is not. A shard whose every checkpoint
is damaged was not even in the plan.

## Fix

The plan lists both. The recovery marks such a shard as abandoned in the map, and makes every node store that. Changes and
deletions skip it, and its replicas stay closed even if their files become readable, since they would miss those changes.

The first version closed them permanently, which locked away a log that was only temporarily unreadable. Another recovery now
reopens the shard, sends it the current schema, and abandons it again if it is still damaged after 20 s. Moves into a shard
that owns partitions are therefore not reclaimed. `anotherRecoveryReopensAnAbandonedShardWhoseFilesAreReadable` tests this.

## Cost

A new kind of map change, in format 3.

## Test

`RecoveryScenarioTest.indexWhoseOnlyCopyIsDamagedStaysClosedAndCanBeDeleted`.
