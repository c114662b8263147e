# A replica with an unreadable directory never counted as unusable

Found by an independent tester (a model).

## Symptom

With lasting EIO on a directory of the only copy, `kavra recover` found nothing to do, and the index could not be deleted.

## Cause

Only read errors of log files were counted.

## Fix

Every directory of a replica is listed before it opens, and those errors count too.

## Cost

None known.

## Test

`SingleCopyFaultScenarioTest.replicaWithAnUnreadableDirectoryIsListedForRecovery`.
