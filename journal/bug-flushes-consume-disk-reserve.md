# Flushes and checkpoints consume the disk reserve

Found by an independent tester (a model), who filled three 400 MiB disks until writes were refused. As little as 11 MiB of
the 64 MiB reserve was left. In both runs a snapshot then failed with `No space left on device`. The tester also saw shard
and metadata replicas stop briefly. The document counts stayed correct.

## Cause

The log compares the free disk space with the reserve, without the buffered documents that are still to be flushed.
Merges and exports check the free space before they write. Flushes and checkpoints do not, and a snapshot starts with a
checkpoint.

## Fix

Open; none was attempted. A flush that does not fit could wait. For the snapshot to succeed, leaders must also count the
write buffer against the free space.

## Test

`ScarceDiskFlushTest.flushWritesLessThanTheFreeDiskSpace` and `checkpointWritesLessThanTheFreeDiskSpace` are expected to
fail: the engine writes 9.3 and 8.1 MB to a disk that reports 3 MiB free. They show the cause, and take no snapshot.
