# Deletes can take the disk space that the next checkpoint needs

Found by an independent tester (a model). One node filled a 400 MiB disk with 1.5 million small documents. After 372,000 deletes,
2 MiB were free, and deletes and writes got 503, also after a restart. Searches and the deletion of the index worked.

## Cause

`LogStore.hasSpaceFor` admits deletes down to 2 MiB. Their log entries and tombstones took the 28 MiB that the next checkpoint needed
for its columns, so the log was never truncated.

## Fix

Open; none was attempted. The reserve could include the size of the next checkpoint, and a replica with a low disk could write it early.

## Test

None yet.
