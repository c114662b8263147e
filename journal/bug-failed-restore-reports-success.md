# A failed restore was reported as a success

Found by an independent tester (a model).

## Symptom

A restore failed while the node that waited for it was paused, and another index of the snapshot was restored meanwhile. The first
request got 200, and its index did not exist.

## Cause

A job that had left the map counted as a success. Any later restore of the snapshot removed the record of the failure, and the
node skipped the maps between.

## Fix

The waiting node checks the effect: an index of a restore is open, the snapshots of a deletion are gone, and no other snapshot has
the name of a creation. Only a restore of the same index names replaces a failed one.

## Cost

One more listing of the repository. A restore whose indices are all deleted before the node learns of its end gets 500.

## Test

`RestoreScenarioTest.failedRestoreIsNoSuccessAfterARepeatHasReplacedItsRecord`, `restoreOfOtherIndicesKeepsTheRecordOfAFailure`
and `SnapshotScenarioTest.jobThatLeftTheMapWithoutItsEffectIsNoSuccess`.
