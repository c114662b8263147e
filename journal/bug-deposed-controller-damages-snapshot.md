# A former controller damaged a finished snapshot

Found by an independent tester (a model). A controller paused inside a commit, and resumed after its successor had finished
the snapshot. The snapshot stayed `SUCCESS` and could not be restored. A controller that paused inside a deletion failed the
next snapshot.

## Cause

Both controllers wrote `content.tmp` in one directory, so the open file of the first became the committed file of the
second. A deletion discarded every pending directory, assuming that no snapshot ran beside it.

Two more cases follow from the code. A discarded snapshot could begin again and reuse blobs that a paused deletion was about
to remove. Two clusters on one repository discarded each other's running snapshots.

## Fix

- Each attempt has its own directory, which one rename makes the snapshot. A second rename fails, since the target has
  files.
- After creating that directory, the controller confirms with the metadata group that the job is active. A later deletion
  removes the directory, so a deleted snapshot cannot return.
- A deletion lists the pending snapshots and then confirms the map. It discards those of its own cluster whose job has
  ended, and those of another cluster after a day without a write. A marker keeps a discarded snapshot from beginning again,
  so the clock decides nothing about safety.
- A running snapshot pins each blob that it shares, and then checks that the base snapshot still exists. `BlobCollector`
  reads pins before contents, and repeats the scan if any snapshot began, finished or was removed during it.

Rejected: skipping the collection while any snapshot is pending. A cluster that was lost during a snapshot would keep its
successor from freeing space.

## Cost

One empty file for each shared blob while a snapshot runs, one empty directory for each aborted snapshot, and one read of
the metadata group for each job. Finished snapshots have the same format.

## Test

`RepositoryTest`, and `SnapshotScenarioTest.deletionLeavesTheRunningSnapshotOfAnotherName`.
