# Failed snapshots raised no alert

Found by an independent tester (a model). `KavraSnapshotJobFailed` did not fire for a snapshot to an unmounted repository,
or once the failed snapshot was deleted.

## Cause

The gauge was computed from the failed jobs in the current map. The first case never became a job, and the second had left
the map.

## Fix

Each node keeps the newest failure that it has seen, in any map or in a snapshot or restore that could not read its
repository, and logs the latter.

## Cost

None. After a restart the gauge again has only the failures in the map.

## Test

`SnapshotScenarioTest.unmountedRepositoryCountsAsAFailure` and `failureStillCountsAfterTheSnapshotIsDeleted`.

A restore or deletion that could not list its repository raised no alert either, as another tester (a model) suspected.
`SnapshotIT.restoreAndDeletionCountAnUnmountedRepositoryAsAFailure` covers that.
