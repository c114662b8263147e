# A reopened shard kept another schema under a reused epoch

Found by an independent tester (a model). A field that was added between two recoveries was not indexed in the shard that the second one reopened.

## Cause

Only the unreadable shard had the next epoch. The recovered map lacked it, and changes skip an abandoned shard.

## Fix

After a recovery of the map, the controller refuses to change an index while it has a closed shard on a remaining node. Storing each pending change on the hosts first was rejected:
it adds a sync to each new field, and a host that does not answer would either stop the change or reopen the gap.

## Cost

Such an index can be deleted, but cannot change its aliases or finalize an upgrade, until the shard is readable or its nodes are expelled.

## Test

`RecoveryOverlapScenarioTest.mappingChangeDoesNotReuseTheEpochOfAClosedShard`. The tester's script required 200 for the change between the recoveries. Its adapted copy also accepts 503, and then repeats the change after the reopening.
