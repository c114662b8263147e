# A recovery before the finalization lost updates that a survivor held

Found by the project's own records. The source's older copy of a moved partition won over the target's log.

## Cause

Below feature version 4 no export was repeated, because release 0.3.0 lacks the messages.

## Fix

The recovery asks the remaining nodes for their releases, and repeats exports unless one runs 0.3.0. The messages store nothing in a newer format. Such a target also stays closed while its source is unreadable, in place of hiding the partition.

## Cost

None. With a remaining node of 0.3.0 the loss is still possible, so upgrade the survivors before the recovery.

## Test

`TargetWithoutFilesRecoveryTest.unfinalizedClusterOfUpgradedNodesRepeatsTheExport`. The test of the messages of version 3 now makes its nodes hide their release, as 0.3.0 does.
