# Writes stopped when a silent target returned

Found by an independent tester (a model). A target paused for 10 s under heavy writes. After it resumed, one update of the
source took 8 to 15 s.

## Cause

`CatchUpControl` admitted writes while the target was silent, but kept its limit on the lag. At the next answer, every write
waited for that whole backlog.

## Fix

After a silence the limit starts again from the current lag.

## Cost

None.

## Test

`CatchUpControlTest.writesDoNotWaitForTheBacklogOfASilentPeriod`.
