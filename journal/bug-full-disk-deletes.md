# Deletes took the disk space that the next checkpoint needed

Found by an independent tester (a model). One node filled a 400 MiB disk with 1.5 million small documents. After 372,000 deletes,
2 MiB were free, and deletes and writes got 503, also after a restart. Searches and the deletion of the index worked.

## Cause

`LogStore.hasSpaceFor` admits deletes down to 2 MiB. Their log entries and tombstones took the 28 MiB that the next checkpoint needed
for its columns, so the log was never truncated.

## Fix

The node's columns count against the free space, like its write buffers. Once those would leave under 16 MiB, a replica writes a checkpoint after
each 4 MiB of log, and keeps no log before it except for peers that lack it. That alone still filled the disk in one run. So such a checkpoint is never
deferred, and merges leave its space free. In two runs the tester's load then deleted all documents, and writes resumed.

Cost: writes are refused earlier by the size of the columns, and a nearly full disk writes more checkpoints.

## Test

`DiskSpaceScenarioTest.deletesAreCheckpointedEarlyWithoutTheReserve`
