# A recovered shard acknowledged a write without applying it

Found by an independent tester (a model). A write that waited during `kavra recover` got 201 with the result of another
coordinator's write, and was never stored.

## Cause

A session's id was the index of the entry that opened it, and a recovered log uses the indexes of its lost entries again. A
coordinator dropped its session only for new writes, and only once its map had the recovery.

## Fix

The upper bits of a session id hold the number of the shard's last recovery. A lost session is therefore unknown to the
shard, whatever the coordinator's map says.

## Cost

One more field in a checkpoint, in format 3.

## Test

`RecoveryScenarioTest.sequenceNumbersAndSessionIdsOfLostEntriesAreNotUsedAgain`.
