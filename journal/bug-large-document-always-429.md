# An idle cluster answered 429 to a document that could never fit

**Found by.** An independent tester (a model).

**How it showed.** Three empty nodes with 256 MB refused one document of 11 MB with 429, in all eight attempts. Release 0.2.0
accepted it.

**Cause.** The [check of the free heap](bug-unreserved-memory.md) requires twelve times the size of a replicated write, and
reported every shortage as temporary.

**Fix.** `ReplicaHeaps` answers 413 if a single write would not fit an empty voter. The error names the heap size and the
limit.

**Cost.** The document is still refused: with 256 MB the limit is about 9 MB, and 15 MB need heaps of 384 MB.

**Test.** `ReplicaHeapsTest.fullestFollowerLimitsBatchesAndTheLoggedBudget`.
