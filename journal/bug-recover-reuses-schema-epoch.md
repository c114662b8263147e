# A mapping change during a recovery reused an epoch

Found by the project's own records. A field that was added during `kavra recover` was never indexed.

## Cause

The recovered map had lost epoch E+1, and the controller gave that number to another schema. The shards ignored it.

## Fix

The controller refuses to change an open index from the forced change of its voters until the recovery has finished. That also keeps a lost shard from
missing a change between reading the map and resuming. Creations, deletions and the opening of a restore are not refused. Skipping epochs instead would overwrite
a shard's field ordinals.

## Cost

During an unfinished recovery, changes of mappings, settings and aliases get 503 in every index, and so do writes with new fields.

## Test

`RecoveryOverlapScenarioTest.mappingChangeDoesNotReuseAnEpochThatTheMapHasLost`. `SchemaEpochChecker` checks every random simulation.
