# A repair used up the disk reserve

Found by the project's own records.

## Symptom

On disks that were 55% full, the repair after a lost node left a node with 15 to 49 MiB, and writes got 503.

## Cause

An engine measured the free space only after its own flushes and merges, or if its last figure was already too small. The target of moves never flushes,
so it merged its imports by a figure from before they arrived. Merges and downloads also reserved the same space independently.

Exports reserved nothing and could take three quarters of the free space. A download counted the first 32 MiB of running merges as free.

## Fix

- An engine measures after loading each import, and at each periodic check while it has several segments.
- Merges, exports and downloads each add their reservation, then read the others', and then measure the disk. A merge does that on its own thread before it writes, and is planned again if its space is gone.
- A merge leaves 16 MiB above the write reserve for the logs, a rewrite 2 MiB, and an export 32 MiB, as a download does. An export of up to 8 MiB may take half of the space above the reserve instead.
- An export takes the reserve only if the disk lacks it already, or after 16 failures while no other export of the shard is on disk. A nearly full shard can so still move.
- `LowDiskSpaceNodes`: a node that lacks the space for all that it is to receive gives up partitions first.

## Failed attempts

Each row is one or two runs of the reproduction, which observes 140 s.

| State | Refused bulks | Lowest free space | Repair |
|---|---|---|---|
| Measuring after imports only | 1 | 8 to 60 MiB | not observed further |
| One account, with a margin of 16 MiB for rewrites too | 0 | 64 MiB | stuck: the smallest rewrite no longer fitted what downloads leave |
| Rewrites leave 2 MiB | 0 | 67 MiB | stuck: partitions of the intact shard had filled the two nodes of the degraded one |
| Those wait only while the degraded shard changes voters | 0 | | stuck: the targets of its moves were still being created |
| They wait for every outgoing move that can progress | 0 | 63 MiB | green after 66 s in one run. In the other, failed exports passed the leadership around, and the targets kept a download for each leader. |

So the leadership now stays while an earlier export is on disk.

Without the exception for small exports, an independent tester (a model) measured 158 s for a growth from 3 to 6 nodes with 85 MiB free, against 39 s before: each export waited for 16 failures and their changes of leader. The same margin could [stop a repair](bug-waiting-export-blocks-repair.md), so a single larger partition may now take it too. `MoveDownloadScenarioTest` shows the downloads that changes of leader leave on a target.

## Cost

One more `statvfs` for each merge. On a scarce disk, a move can wait for a merge, and a node receives one partition at a time while it also gives some up.
The copy of a checkpoint still ignores running merges, since a repair must not wait for one.

## Test

`ScarceDiskMergeTest`, where `exportWaitsForSpaceThatOtherWorkHasReserved` passes with its body unchanged, and `MoveSchedulerTest.scarceNodeReceivesNoPartitionWhileItsOwnWaitToLeave`.
