# With no free byte on any disk, no index could be deleted

**Found in** the project's own records. Release 0.4.0 has it too.

**Symptom.** `DELETE` of an index got 503, so an operator could not free space.

**Cause.** A deletion needs entries in the metadata log and in each shard's, and often votes. A leader appends nothing with under 2 MiB free.

**Fix.** From feature version 5, each node keeps a file of 16 MiB, `DeletionReserve`. A deletion first asks every node to delete it if under 16 MiB are free. If one did, the request waits up to 15 s for
the metadata group. A node writes the file again once it has 128 MiB free.

Deleting the file as soon as the disk is full would need no message, but whatever fills the disk would take that space too.

**Failed attempts.** Without the wait, the request failed before the stopped replicas had opened again. With 8 MiB, which is two blocks in the simulation, one of two seeds still failed.

**Cost.** 16 MiB on each node, which a repair can no longer use, and one message to each node for a deletion. `remove_index` in an alias request does not free the file. It takes no space on a file system that compresses.

**Test.** `DiskSpaceScenarioTest.indexIsDeletedFromDisksWithoutAFreeByte`. Three real nodes on full disks answered 503 before, and now 200 within 4 s, also after a restart on those disks.
