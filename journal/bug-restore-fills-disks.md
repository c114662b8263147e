# A restore filled every disk

Found by an independent tester (a model). A restore of 164 MiB onto disks with 110 MiB free never ended, could not be
cancelled, and stopped the writes of other indices.

## Cause

Downloads checked no free space. Their files were freed only after the failure was in the metadata log, which refuses
entries on a full disk.

## Fix

A download checks before it starts, and before each chunk, that it leaves 72 MiB: an eighth more than the logs need. The
first failure cancels its other files, and the node deletes them before it reports.

## Cost

A restore that would leave less than that reserve fails.

## Test

`RestoreScenarioTest.restoreThatWouldUseTheDiskReserveFails`.
