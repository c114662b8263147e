# Damaged entries hid a neighbor on one copy

**Symptom.** After a byte of a cell file was damaged, a `knn` search on that copy could omit a near document, with status 200, until the whole file was verified. No release had the bug.

**Cause.** Rows had checksums, but a search decides from the entries which rows to read. The entries, the start of each cell, and the tables between documents and rows had only their file's checksum.

**Fix.** Each cell has a CRC-32C of its blocks and its range, beside its start, so it needs no further cache miss. Each number of the tables has its own checksum. A mismatch fails the search on that copy, like any other damage.
A checksum word in each entry would have added 6% to the bytes that a search reads, and a sum that the kernel can compute misses one in 64 pairs of flipped bits.

**Test.** `NeighborSearchTest.damageNeverChangesAnAnswer`.
