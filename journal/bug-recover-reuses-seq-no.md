# A recovered shard repeated sequence numbers

Found by an independent tester (a model). A conditional write with the `_seq_no` of a lost write replaced a version that was
acknowledged after the recovery.

## Cause

The survivor continued to count from its own last change.

## Fix

A recovery skips 2^30 numbers in each partition of a recovered shard, and in a fenced source whose target it recovers. The
lost count cannot be known, so a survivor that lacks more changes of one partition than that can still repeat a number.
Changing `_primary_term` was rejected: it is constant in logged conditions, and would have to follow partitions across
moves.

A restore may repeat the numbers of an earlier index of that name, and so [changes the term](bug-restore-reuses-seq-no.md).

## Cost

The `_seq_no` column of a recovered shard is wider.

## Test

`RecoveryScenarioTest.sequenceNumbersAndSessionIdsOfLostEntriesAreNotUsedAgain`.
