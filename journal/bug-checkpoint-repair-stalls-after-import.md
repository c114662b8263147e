# Damaged checkpoints were not repaired after a crash just after an import

Found by a model reading the code, and reproduced in the simulation.

## Symptom

All voters of a shard crashed within a second of an import, and two had damaged checkpoints. The shard stayed red beside an intact
replica.

## Cause

The new checkpoint had to include the import. Without a leader, the peer applies only what the request shows to be committed, and
the committed index is stored once a second.

## Fix

Each checkpoint also writes its log position to `checkpoint-position`, which shows that the entries of its term up to there are
committed. An import that is not known to be committed, and whose files are still stored, need not be in the new checkpoint.

The file is a hint with a checksum and no fsync, so it cannot fail a checkpoint. Without it, the repair waits as before.

## Cost

One write of 20 bytes for each checkpoint.

## Test

`ReplicaRepairScenarioTest.checkpointsAreRestoredAfterACrashRightAfterAnImport`.
