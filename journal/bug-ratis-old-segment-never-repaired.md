# With Ratis, a missing segment before the checkpoint was never repaired

Found by an independent tester (a model).

## Symptom

One old segment was deleted or zeroed. The replica failed to open every few seconds, and each attempt retained 16 MiB of direct
memory, until the node could open no replica.

## Cause

The check before a start accepted any gap that the checkpoint covers, but Ratis refuses it.

## Fix

The segments before such a gap are deleted, so the replica keeps its data. A closed last segment that is shorter than its name
counts as damaged.

[Another fix](bug-ratis-damaged-configuration-never-repaired.md) releases the memory of a failed start.

## Cost

A lagging peer may need a checkpoint instead of those entries.

## Test

`RatisRecoveryTest.dropsTheSegmentsBeforeAGapThatTheCheckpointCovers`.
