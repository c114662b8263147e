# A slow node never returned

Found by an independent tester (a model).

## Symptom

A node whose syncs usually took 45 ms stayed `slow` after a disk fault of 4 s.

## Cause

It had to fall to a quarter of the limit, without a time limit.

## Fix

The lower threshold applies only for 40 s after the node last reached the limit, for both syncs and CPU.

## Cost

A node that reaches the limit only under traffic takes traffic again every 40 to 80 s.

## Test

`SlowNodeScenarioTest.nodeReturnsIfItsUsualSyncTimeIsBetweenTheThresholds`.
