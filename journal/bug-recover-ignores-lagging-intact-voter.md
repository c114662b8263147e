# A recovery ignores a shard with one lost, one damaged and one lagging voter

Found by an independent tester (a model).

## Symptom

The intact voter had missed a move into the shard. The shard stays unavailable, and `kavra recover` reports that every group has a
majority.

## Cause

The plan counts a voter with a damaged checkpoint, which normally gets a new one from a peer. The lagging peer cannot supply one
that includes the import.

## Fix

Open. Not counting such a voter would also drop one whose repair is only slow, and its newer log with it. The survey would have to
report that each peer has refused. Stopping the damaged node before the recovery should make the plan list the shard; that was not
run.

## Cost

None.

## Test

`RecoveryScenarioTest.planListsAShardWithADamagedVoterAndOneThatMissedAnImport` is expected to fail.
