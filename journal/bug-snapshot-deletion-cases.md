# A damaged snapshot failed every deletion

Found by an independent tester (a model). A snapshot with empty metadata files got 404, and every other deletion got 500. A
deletion through a second name of the directory failed a running snapshot.

## Cause

The listing hid the damaged snapshot, while the collection of blobs had to read it. Jobs were serialized by the spelling of
the location.

## Fix

A snapshot with a damaged summary is listed as `FAILED` under its id, by which it can be deleted, or restored if its content
is intact. Only its id and `*` select it. While a content file is damaged, a deletion keeps the blobs that are older than
that snapshot, in case the operator has a copy of the file.

Locations are normalized, and a deletion through a symbolic link is [safe beside a running
snapshot](bug-deposed-controller-damages-snapshot.md). That also lets the controller delete the files of a failed snapshot
at once.

## Cost

None.

## Test

`SnapshotScenarioTest.damagedSnapshotBlocksNoDeletionAndCanBeDeleted`, `snapshotWithADamagedSummaryRestoresByItsId`,
`deletionLeavesTheRunningSnapshotOfAnotherName` and `failedSnapshotFreesItsFiles`.
