# Tombstones had no memory limit

Found by a developer (a model) who listed the holders of the heap.

## Cause

A delete of an unknown id adds a tombstone with its columns, for 10 minutes by default. No limit refused deletes.

## Fix

A version-3 entry has a second flag, which the leader sets once a voter's columns are 25% past their limit. With it, a delete of an
id without a document or tombstone gets 429. Other deletes continue. Refusing at the column limit itself would have given 429 to
clients that delete a range of ids to free memory.

## Test

`EngineMemoryTest.tombstonesOfUnknownIdsHaveALimit`, `ReplicaHeapsTest.fullestFollowerLimitsBatchesAndTheLoggedBudget`
