# Balancing fills a node with a small heap (open)

**Found by** a developer (a model).

**How it showed.** In one of five runs with unequal heaps, balancing filled the smallest node to its column limit, and writes got 429.

**Cause.** The planner does not know heaps or column sizes.

**Fix.** None was tried.

**Cost.** None.

**Test.** `ColumnLimitPlacementTest.copyLeavesANodeAtItsColumnLimit` is expected to fail.
