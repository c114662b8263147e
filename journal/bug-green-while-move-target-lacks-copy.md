# Health was green while a move's target lacked a voter

Found by an independent tester (a model).

## Symptom

During the first move to a new shard, one of its nodes got an empty disk. Health stayed green, and the voter was never replaced. A
second replacement ended the shard's majority.

## Cause

The new layout marked the still empty target as draining. Repair and health both ignored a draining shard that owned no partition.

## Fix

Both use `ClusterMap.isInUse`, which includes moves and generations that are opening.

## Cost

None known.

## Test

`MissingCopyHealthScenarioTest.targetOfAMoveIsYellowUntilItsLostVoterIsReplaced`. `GreenHealthChecker` now runs with the other
checkers of the simulation. Before the fixes of health, it failed in 2 of 100 seeds.

Its first version timed a missing copy for the whole group. In one seed, one node resumed at the instant that another restarted, and
the second copy was held to the first one's deadline after 10 ms. Each copy now has its own.
