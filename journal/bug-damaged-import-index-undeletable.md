# An index whose only copy had a damaged import could not be recovered or deleted

Found by an independent tester (a model).

## Symptom

A file of a restore was damaged before a checkpoint covered it. The index stayed red, and `kavra recover` found nothing to do. A
file of another program in `checkpoints/` or `imports/` had the same effect.

## Cause

The replica opened and waited for a peer's checkpoint, which the plan took for a working voter. A foreign file name failed to
parse at each opening.

## Fix

The plan lists a shard if every complete copy waits for a checkpoint. It then continues without those files, like any survivor
that lacks them. Foreign names are ignored.

Another tester (a model) found two faults in the first version. It forced one of three running voters while the other two elected
their own leader, and it waited for a copy with a damaged checkpoint. Such a copy is now left out, and peers that would be a majority
are closed first, apart from one. `RecoveryPlanTest` and
`RecoveryScenarioTest.threeRunningVotersWithADamagedImportKeepTheWritesAfterIt` cover these cases.

## Cost

None known.

## Test

`SingleCopyFaultScenarioTest.replicaWithADamagedImportContinuesAfterARecovery` and `foreignFileDoesNotKeepAReplicaClosed`.
