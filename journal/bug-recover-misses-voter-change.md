# A recovery overlooked a group in the middle of a voter change

Found by a longer `LostMajorityRun`. During a drain, the leaving and the joining voter of the metadata group were both
lost. The plan omitted that group, and every recovery failed for lack of a controller.

## Cause

The plan checked the old and the new voters, of which two of three remained. The log counted all four.

## Fix

A group whose voters are changing, and which no remaining node leads, counts as lost if any set between the two has no
majority.

## Cost

None.

## Test

`RecoveryPlanTest`.
