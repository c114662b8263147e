# A failed restore opened its indices

Found by an independent tester (a model). The restore got 500, and its index later joined an alias.

## Cause

The opening waited for another index of that alias. After a minute the job failed, although the schema change was recorded.

## Fix

A job cannot fail once its opening is recorded, whatever the error. It stays active until the indices are open.

## Cost

The repository's later jobs wait for the unavailable shard too.

## Test

`SnapshotOverlapScenarioTest.restoreWhoseOpeningIsRecordedDoesNotFail`.
