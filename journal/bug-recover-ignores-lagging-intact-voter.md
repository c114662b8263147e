# A recovery ignored a shard with one lost, one damaged and one lagging voter

Found by an independent tester (a model).

## Symptom

The intact voter had missed a move into the shard. The shard stayed unavailable, and `kavra recover` reported that every group had
a majority.

## Cause

The plan counted a voter with a damaged checkpoint, which normally gets a new one from a peer. The lagging peer could not supply
one that included the import.

## Fix

The plan omits such a voter once its peers have refused five attempts in a row at the same applied indexes. A peer that is still
replaying its log resets that count.

## Cost

The plan lists the shard only after those attempts, which take about 15 s.

## Test

`RecoveryScenarioTest.shardContinuesFromAVoterThatCannotRepairTheDamagedOne`.
