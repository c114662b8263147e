# Failed copies cost a shard its intact replicas

Found by an independent tester (a model).

## Symptom

Two nodes joined with too little disk space for a shard, and two old nodes were drained. The shard ended with one replica, and the
old nodes deleted their files and reported `drained`.

## Cause

A joiner without space reports that its replica needs replacement. `VoterPlanner` took it out of the planned voters, found more
voters than planned, and removed an intact one without adding any.

## Fix

A usable voter is removed only if as many usable voters remain as are planned. A swap counts its joiner, because the group removes
the old voter only after the joiner has caught up. A replica that needs replacement is removed by a change of its own, which no
failing joiner can undo. The same method plans the metadata group.

The same mistake was in three more steps:

- An unplanned search replica was deleted before its successor served. It now stays until then.
- A voter that was to become a search replica was deleted and copied again. It now keeps its files.
- Partitions were moved to a shard with fewer usable voters than their source. Such a move now waits. So does one whose files
  do not fit on a replica of the target.

## Cost

A drain waits while any planned node is down, or cannot take its copy and has no [substitute](bug-failing-joiner-blocks-repair.md). Draining that node too lets it end.

## Test

`VoterChangeScenarioTest.drainWaitsWhileTheCheckpointFitsOnNoJoiner`,
`PlannedCopyCountTest` and `FullTargetScenarioTest`.
