# Loading a few dozen shards exhausted the heap

**Found by.** An independent tester (a model).

**How it showed.** One sequential client loaded 21 to 40 indices, and the nodes exited.

**Cause.** Each shard's growing chunk could take 1/24 of the heap outside the buffer limit, and nothing froze an idle
one.

**Fix.** `EngineMemory` counts growing chunks separately. Over their limit, each engine freezes a chunk that exceeds an
equal share, at its next document or within a second. While there is a backlog the node runs only two merges, because
flushes wait for the same threads.

**Cost.** Nodes with many active shards write smaller segments, and merge more.

**Test.** `EngineMemoryTest.growingChunksOfManyEnginesShareOneLimit`, `FullHeapIT`.
