# A move waited with green health if no voter could export its partition

Found by the project's own records, as the remainder of [a leader without disk space](bug-full-leader-cannot-export.md).

## Symptom

In the simulation, the move was still pending after three minutes. Health was green, and only the log named the cause.

## Cause

An export is written to the source's disk before the target copies it. The retries had no limit, and their failures did not reach
the controller.

## Fix

The status of a move has a `failure`, which names a failed export or a target without space, and makes its source yellow. The
controller keeps it through changes of the source's leader.

At first it was only in the controller's memory, so a new controller reported no failure, and green, until the source answered.
Now the map records when a failure starts and ends. Its text may change with each retry, so later texts are not recorded.

The move still continues by itself once there is space. Aborting it would free nothing, and the planner would start it again.

## Cost

One map update when a failure starts, and one when it ends. A move in the map has one more field.

## Test

`FullSourceScenarioTest` and `FullTargetScenarioTest`.
