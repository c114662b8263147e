# A recovery founded the metadata group on an old log

Found by a longer `LostMajorityRun`. The only survivor had just been removed from the metadata group. The recovery made
it the sole voter, but it never became the leader.

## Cause

A node deletes a replica only after the metadata group confirms the removal, so the old log was still there, with the lost
voters in it.

## Fix

The founder deletes that replica first. Its map already includes the removal, which is where the log ended.

## Cost

None.

## Test

`RecoveryScenarioTest.formerMetadataVoterFoundsTheNewGroupWithoutItsOldLog`.
