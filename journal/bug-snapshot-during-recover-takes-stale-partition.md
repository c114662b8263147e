# A snapshot took a partition from a suspended survivor

Found by an independent tester (a model). A snapshot that overlapped `kavra recover` succeeded without updates that the index had.

## Cause

A suspended survivor passes read barriers, and its checkpoint still claimed a partition that had moved.

## Fix

`UploadService` refuses a checkpoint of a suspended shard. `IndexBackup` also repeats an attempt that starts or ends its captures during an unfinished recovery.

## Cost

A snapshot of any index fails if a recovery stays unfinished for 30 s.

## Test

`RecoveryOverlapScenarioTest.snapshotTakesNoPartitionFromASuspendedSurvivor`.
