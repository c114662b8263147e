# Definitions, columns, logs and parsing together exhausted the heap

**Found by.** The project's own records, which listed limits that add up to more than the heap. A developer (a model) reproduced it.

**Symptom.** With index definitions and columns at their limits, stalled log disks, and 24 shards that parsed documents of 100,000 values, one of three 256 MB nodes exited.

**Cause.** Every holder was within its own limit. The dump had 242 MB: 57 of definitions, 50 of columns, 30 of two parsed documents, 28 of write buffer and 14 of log entries.

**Fix.** The holders that can wait or evict [get only what the others leave](memory-limits.md), down to an eighth of their limits. A rewrite of a segment leaves the definitions' heap alone. No limit on what a node stores was lowered. The cost is smaller flushes, less parallel indexing and earlier 429s, on a full heap only.

**Test.** `SharedHeapTest.holderThatCanWaitGetsWhatOtherDataAndTheMinimumOfRequestsLeave`, and the `fullHeap` tests of `EngineMemoryTest`, `LogMemoryTest` and `ApplyBudgetTest`.
