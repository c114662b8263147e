# A snapshot failed during a rolling restart

Found by an independent tester (a model). A long snapshot failed after seven graceful restarts, with green health between
them.

## Cause

`IndexBackup` counted all failures of a snapshot as one outage.

## Fix

`RetryBudget` starts a new outage after an attempt that left fewer bytes to store, or that captured every shard and then
lost a node. The second case is limited to 100 without progress.

Rejected: counting copied bytes as progress. On a full repository every attempt copies some bytes and deletes them again, so
the snapshot would never end.

## Cost

None. An interruption still cancels the incomplete files of the other shards of that index.

## Test

`RetryBudgetTest`, and `SnapshotScenarioTest.snapshotContinuesThroughRepeatedRestarts`.
