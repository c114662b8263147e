# A snapshot shared a damaged file

Found by the project's own records, and confirmed by an independent tester (a model). After one bit of a blob was flipped,
the next snapshot reported `SUCCESS`, and its restore failed a checksum.

## Cause

`CheckpointUpload` compared only the size of a shared blob. For a blob of an earlier attempt of the same snapshot it checked
only that it existed.

## Fix

Both are read and compared with their CRC-32C. A damaged or unreadable one is copied again, and later snapshots share the
new copy. The damaged blob is not overwritten, since no step may change a file of a finished snapshot.

## Cost

Every snapshot reads all of its shared files, by default at 200 MiB/s on each node. It writes no more than before.

## Test

`SnapshotScenarioTest.damagedBlobIsCopiedAgainInsteadOfShared`.
