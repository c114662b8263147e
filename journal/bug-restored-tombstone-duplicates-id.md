# A restored index stored an id twice

Found by an independent tester (a model). After a restore, a write to a re-created id added a second document.

## Cause

The id's tombstone expired between the checkpoints of two shards, so the snapshot had it in one generation and the new document in the next. The tombstone attracted the write.

## Fix

Before it opens an index, a restore runs `DuplicateRemoval` over the tombstones of each sealed partition whose slot continues in another checkpoint. It logs
`ExpireTombstonesBelow` up to the last duplicate: tombstones expire in order, so the original shard had expired all of those. Later tombstones keep their
retention. This also repairs existing snapshots, and changes no format.

## Cost

A restore reads the tombstones of those partitions. A leader of an earlier release reads all their ids, and removes nothing.

## Test

`SnapshotOverlapScenarioTest.tombstoneThatExpiredBetweenCheckpointsDoesNotDuplicateItsId`.
