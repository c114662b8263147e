# With no free byte on any disk, no index could be deleted

**Found in** the project's own records. Release 0.4.0 has it too.

**Symptom.** `DELETE` of an index got 503, so an operator could not free space.

**Cause.** A deletion needs entries in the metadata log and in each shard's, and often votes. A leader appends nothing with under 2 MiB free.

**Fix.** From feature version 5, each node keeps a file of 16 MiB, `DeletionReserve`. A deletion first asks every node to delete it if under 16 MiB are free. If one did, the request waits up to 15 s for
the metadata group. A node writes the file again once it has 128 MiB free.

Deleting the file as soon as the disk is full would need no message, but whatever fills the disk would take that space too.

**Failed attempts.** Without the wait, the request failed before the stopped replicas had opened again. With 8 MiB, which is two blocks in the simulation, one of two seeds still failed.

**Repairs.** At first no repair could use the file: a disk of 200 MiB refused a copy that had fitted before. The copy of a checkpoint now borrows the space if that makes it fit, and the disk then keeps its reserve of 64 MiB.
The emptied file records the loan. The node fills it again at 128 MiB free, or as the free space falls from 48 to 24 MiB, where writes are refused either way. So only a program that takes those 24 MiB within a second, on
a majority of nodes with a loan, prevents a deletion again. A missing copy risks data, and that does not. Counting the file as free without emptying it would have left the new voter under its reserve.

**Cost.** 16 MiB on each node, which a move cannot use, and one message to each node for a deletion. `remove_index` in an alias request does not free the file. It takes no space on a file system that compresses.

**Test.** `DiskSpaceScenarioTest.indexIsDeletedFromDisksWithoutAFreeByte`, `DeletionReserveTest`, `FileTransferTest.onlyTheCopyOfACheckpointBorrowsSpace`. Three real nodes on full disks answered 503 before, and now 200 within 4 s, also after a restart on those disks.
