# The memory limits together exhausted the heap

Found in the project's own records, and reproduced by a developer (a model). One node with a 1 GB heap had columns near their limit
and a full write buffer. 21 clients sent aggregations, large pages, large bulk bodies and large documents. The node exited with
`OutOfMemoryError` after 20 s, with 1,009 MB of live objects. Heaps of 256 to 512 MB survived, with up to 96% live.

## Cause

Each holder had its own limit, and nothing limited their sum. Only large writes on heaps of up to 768 MB were checked against the
measured heap. Sessions, the changed ids of moves, clustering models, a leader's reads for followers and send queues had limits only
for each shard or connection.

## Fix

Each of those has a limit for the node, and `SharedHeap` limits the sum. [memory-limits.md](memory-limits.md) lists them. The same load then ran for its 60 s with at most 895 MB live.

Under ZGC that limit still ended a node of 512 MB in one of two runs. Its old generation held 486 MB with 343 MB live, so ZGC has a
limit of 5/8 of the heap.

Cost: on a nearly full heap the search cache shrinks, and requests over 64 KB get 429 earlier. A move can abort at its memory limit.

## Test

`SharedHeapTest`, `HeapReservationTest` (with G1, Serial and ZGC), `MemoryLimitScenarioTest`, `SendBudgetTest`,
`LogMemoryTest.readWaitsWhileALargeOneHoldsTheLimit` and `EngineMemoryTest.sessionsAndMovesOfAllEnginesShareOneLimit`.
