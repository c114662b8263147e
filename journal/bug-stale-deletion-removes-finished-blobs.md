# A paused deletion removed the blobs of a later snapshot

Found by an independent tester (a model). A controller paused twice in a deletion, and its successor crashed during the next
snapshot. That snapshot reported `SUCCESS` and could not be restored.

## Cause

The deletion discarded the running snapshot and listed its blobs. The next controller began the snapshot again and reused
them.

## Fix

A deletion leaves running snapshots alone, and a discarded snapshot cannot begin again. [The entry on deposed
controllers](bug-deposed-controller-damages-snapshot.md) has the protocol.

## Cost

See that entry.

## Test

`RepositoryTest.deletionKeepsTheBlobsOfARunningSnapshot` and `discardedSnapshotCannotBeginAgain`.

The tester's script waited for the deletion to pause at the removal of a blob, which no longer happens. It was rerun with that
pause optional.
