# Balancing fills a node with a small heap (open)

**Found by** a developer (a model).

**How it showed.** In one of five runs with unequal heaps, balancing filled the smallest node to its column limit, and writes got 429.

**Cause.** The planner does not know heaps or column sizes.

**Fix.** None was tried. Substitutes, as for [a full disk](bug-almost-full-node-stalls-changes.md), do not suffice: the node has room again once its
copy has left, so the copy would move back and forth, and it could take the substitute's other shards past their limit. The layout would have to weigh nodes by heap.

**Cost.** None.

**Test.** `ColumnLimitPlacementTest.copyLeavesANodeAtItsColumnLimit` is expected to fail.
