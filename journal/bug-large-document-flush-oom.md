# Flushes of large documents exhausted the heap

**Found by.** An independent tester (a model).

**How it showed.** Documents of 14 MB were acknowledged, and a node with 512 MB then exited in their flushes and merges.

**Cause.** Each flush or merge held about twelve times its largest record.

**Fix.** A large record is compressed in blocks of 128 KiB, straight into the file, and copied through a fixed buffer.
The stored format is the same. Reading a long id no longer loads its record. Dictionary training has bounded samples,
and a node decompresses one large record at a time for its merges. That replaces the planned charge for the largest
record, whose size a segment does not store.

**Cost.** A record over 128 KiB is encoded three times, because its codes precede its literals.

**Test.** `LargeDocumentMemoryTest.largeRecordsAreFlushedAndMerged`. The directory that release 0.2.0 left in this state
started with the same heap and all documents.
