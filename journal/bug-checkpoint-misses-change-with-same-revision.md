# A checkpoint missed a change that kept the revision

## Symptom

After a restart, a document had its previous value. This was found by reading and reproduced on one engine, never on a cluster.

It needs a change in place that keeps `_version` and `_seq_no`, between the start of a checkpoint and its writing of a new
[base](column-deltas.md). No client write does that. A move's entry of version 3 can, if `kavra recover` replays it after finalization on a
repeated export whose fraction was narrowed to an integer.

## Cause

A new base clears the set of changed documents, except those that changed after its snapshot. It recognized those by their revision and status
alone. So the change was neither in the base nor in any later delta.

## Fix

`LeafColumns.mayHaveChangedSince` also compares the updated values and their literal formats. No format or log rule changes.

## Test

`ColumnDeltaTest.changeWithTheSameRevisionDuringANewBaseIsKept`
