# A stalled move blocked the other moves of its source

Found by an independent tester (a model). After the target of one move lost its majority, a move to a healthy shard copied
nothing, even after an abort of the first.

## Cause

A source sends one export at a time. The permit was released only by a poll of the downloads, and a driver whose commands
fail polls no more. The planner also counted such moves against `cluster.max_moves_per_node`.

## Fix

A driver releases its permit after any failure, also while its export is still queued, and deletes the export if an abort
was requested. The planner does not count a move that waits for a majority.

## Cost

A move that resumes may be copied beside another one.

## Test

`MoveFaultScenarioTest.moveWhoseTargetStopsAnsweringDoesNotBlockTheNextExport`.
