# A recovery deleted an index that had been restored

Found by an independent tester (a model).

## Symptom

The metadata group was lost 10 s after a restore. `kavra recover` continued from a stored map, failed the restore, and deleted the
index with its later writes.

## Cause

A node stored the opening of an index only with its next periodic write, after up to 30 s.

## Fix

It stores that change at once. [A later fix](bug-recover-deletes-new-index.md) covers a crash before that write.

## Cost

One more write of the map for each new index.

## Test

`RestoreScenarioTest.storedMapShowsTheEndOfARestoreAtOnce`.
