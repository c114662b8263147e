# Term counters hold the column limit after deletes

**Found by.** `FullHeapIT`, with `-Dlimits.seed=40 -Dlimits.bulks=100`.

**How it showed.** Three nodes with 256 MB heaps held 37 indices of over 800 fields. About half of the documents were deleted, and
two minutes later new documents were still refused at the column limit. No node exited and no document was lost. Most of the
allocations that JFR sampled were `FieldTotals`.

**Cause.** Each partition's `FieldTotals` is a dense array, with 16 bytes for each field up to the highest ordinal that ever had a
token in that partition. `ResourceMeter` counts the arrays as columns. A delete subtracts from the counters, but never shrinks an
array, and a checkpoint keeps its length. With 800 fields and the default of 256 partitions, a copy of an index holds up to 3.3 MB
for each generation.

**Fix.** None was tried; the bug is open. Delete an index or raise the heap size.

**Test.** `FieldTotalsMemoryTest.deletedDocumentsWithTheLastFieldDoNotHoldTheColumnLimit` is expected to fail. It writes one
document with the last of 800 fields to each of 2,048 partitions, and deletes them all. The engine then still counts 26.6 MB
against a limit of 18.9 MB, with 57 KB of columns. The same test with the first field passes.

**Seed 36** fails the same step of `FullHeapIT` for another reason, and is also open. Each of its consecutive bulks to 15 shards
is refused in part because the write buffer is full, while flushes continue. It has no expected-failure test.
