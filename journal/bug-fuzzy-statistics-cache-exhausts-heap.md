# Fuzzy searches filled a cache for each index

**Found by.** An independent tester (a model).

**Symptom.** 231 searches of long fuzzy words on 100 indices filled a heap of 512 MB.

**Cause.** Each statistics version cached 8,192 fuzzy keys, whatever their size, outside every heap account.

**Fix.** One `CountCache` holds the counts of all indices. Its limit is a quarter of `term_statistics`, at most 24 MB, and that account reports it.

**Test.** `CountCacheTest`.
