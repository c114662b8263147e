# A live reindex swapped in a recovered destination

Found by an independent tester (a model). After `kavra recover` had rolled back its destination, the task moved the alias to stale documents and deleted the intact source.

## Cause

A job keeps its cursor and change positions across a recovery, and the cutover compares only document counts.

## Fix

`RecoveryRun` cancels every job on an index with a lost shard before it resumes a shard. It cancels all jobs if the map was recovered, since that
may lack their progress or their end.

Rejected: ending the job with an error from outside, because its owner could still write after that end; and refusing a swap to any destination
that was ever recovered, which would fail a later, correct reindex. For a swap that is recorded before the recovery, see
[bug-recorded-swap-deletes-source.md](bug-recorded-swap-deletes-source.md).

## Cost

The operator starts the tasks again. They report `canceled`, and the log of the recovering node has the reason. A recovery that a 0.4.0 node runs cancels nothing.

## Test

`RecoveryOverlapScenarioTest.liveReindexDoesNotSwapInARecoveredDestination` and `CombinedOperationsScenarioTest`.

The tester's script sometimes fails its set-up with "the source lacks an update". In each failed run that we examined, the task had swapped the alias before the script killed the destination's voters, so the count got 503.
