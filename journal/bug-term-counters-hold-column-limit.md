# Term counters of empty partitions kept writes from resuming

**Found by.** The project's own `FullHeapIT`, with seed 40 and 100 bulks.

**Symptom.** With 37 indices of over 800 fields on 256 MB, new documents got 429 for the column limit after half of the documents were deleted, also after a restart.

**Cause.** `FieldTotals` had 16 bytes in each partition for every field up to the highest ordinal that a document of the partition had ever had.

**Fix.** It has a sorted entry of 24 bytes for each field of a live document, and shrinks. The stored form is unchanged. Each field of a written document costs two binary searches; that was not measured.

**Test.** `FieldTotalsMemoryTest`.
