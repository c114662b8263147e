# Searches made writes fail

**Found by.** An independent tester (a model), who tested the new column limit.

**How it showed.** At 62% of the column limit, range and sort searches caused 429 for a quarter of the writes.

**Cause.** The indexes that searches build on columns counted toward the limit until the next tick dropped them.

**Fix.** They no longer count toward refusals, and are still dropped when they do not fit beside the columns.

**Cost.** None.

**Test.** `EngineMemoryTest.columnIndexesRefuseNoWriteAndAreDroppedAtTheLimit`.
