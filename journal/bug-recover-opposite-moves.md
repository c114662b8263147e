# A partition had no owner after a recovery

Found by an independent tester (a model). Two shards with moves in both directions lost their majorities after one source
had dropped its partition. After the recovery every search got 503.

## Cause

Each target asked its source, which was not recovered yet, and took the failure to mean that the move had not completed. The
map then gave the partition to a shard that did not hold it.

## Fix

All survivors of an index are [suspended and read](bug-k1-recover-drops-moved-partition.md) before any is repaired, and
completed moves are recorded from that survey. A request to a source with a majority is repeated until it is answered.

## Cost

None.

## Test

`RecoveryScenarioTest.shardsThatExchangePartitionsOwnEachOfThemOnce`.
