# Adding a node filled the disks of the others

Found by an independent tester (a model).

## Symptom

A fourth node joined three whose disks had 140 of 706 MiB free. The moves copied partitions onto the same three nodes until they
lacked the disk reserve. Every write then got 503, and no move advanced.

## Cause

- `MoveScheduler` ignored disk space, and a download under 64 MiB had to leave only its own size. `Import` needs the reserve.
- The source freed moved partitions only once 30% of a segment was dead, and never while it was exporting.
- The cost of a merge assumed that all source files are linked, but those with few records are copied.
- Checkpoints and downloads kept hard links to merged files: a checkpoint up to 16 MiB or a tenth of the shard, downloads without limit.

## Fix

- Running moves take a third of a node's spare space. Their downloads leave 32 MiB more than writes need, or report a failure.
- `SpaceReclaimer` frees dropped partitions from a dead share of 2% while the disk is scarce, and asks for a checkpoint after each step.
- The cost of a merge includes the source files that it cannot link.
- Downloads count as links of the checkpoint. Under 192 MiB free, 1 MiB of replaced files starts a checkpoint.

No log entry or stored format changed.

## Failed attempts

- Pacing alone kept writes available, but the growth did not end.
- Steps that took the reserve to free 2% of a file caused changes of leader and 503s with 100 MiB free. Such a step now needs 5%.

## Cost

Batches are smaller on a node with less free space than about three times its replica. On a scarce disk, sources are rewritten
several times, and health is yellow while moves wait for that. A node with under 96 MiB free receives no partition. If a step
does not fit either, the growth waits with a reported failure.

## Test

`ScarceDiskMergeTest`, `MoveSchedulerTest.runningMovesTakeAThirdOfTheSpareDiskSpace` and
`FullTargetScenarioTest.moveWaitsWhileItWouldTakeTheSpaceThatWritesNeed`.
