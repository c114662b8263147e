# A leader without disk space stopped a drain

Found by an independent tester (a model). In one of eight runs, the drain of three full nodes stayed in `exporting`. That
run was not reproduced.

## Cause

Read from the code: only the source's leader exports, and it retried without a limit even if a follower had the space.

## Fix

After four failed exports of a single partition, the leader passes the leadership on, and again at doubling intervals. If no
voter has space for one partition, the move still waits.

## Cost

A few changes of leader while no voter has space.

## Test

`MoveFaultScenarioTest.followerTakesOverFromALeaderThatCannotWriteAnExport`.
