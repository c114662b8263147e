# Flushes and checkpoints consume the disk reserve

Found by an independent tester (a model), who filled three 400 MiB disks until writes were refused. As little as 11 MiB of
the 64 MiB reserve was left. In both runs a snapshot then failed with `No space left on device`. The tester also saw shard
and metadata replicas stop briefly. The document counts stayed correct.

## Cause

The log compared the free disk space with the reserve, without the buffered documents that were still to be flushed.
Merges and exports checked the free space before they wrote. Flushes and checkpoints did not, and a snapshot starts with a
checkpoint.

## Fix

- A disk counts as almost full once the node's write buffers would leave under half of the reserve. Buffers of up to 32 MiB
  leave the threshold at 64 MiB.
- Each block of an engine's file must leave 8 MiB, or the size of the file if that is less. A higher floor would refuse the
  checkpoints and rewrites that free a full disk.

Cost: with a large write buffer, writes are refused earlier by its size. Each block of 2 MiB takes one more system call.

## Test

In `ScarceDiskFlushTest` the engine wrote 9.3 and 8.1 MB to a disk that reported 3 MiB free.
`LogStoreTest.unflushedDataMayTakeHalfOfTheReserve` checks the threshold.
