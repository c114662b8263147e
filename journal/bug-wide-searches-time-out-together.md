# Concurrent searches over many shards time out together

**Found by** an independent tester (a model).

**How it showed.** Four clients sent fuzzy searches over 100 indices, each of which takes 11 to 14 s alone. In two of three runs, some got 503
after 30 s instead of an early 429. No simple search failed.

**Cause.** Read from the code: since [a search is no longer refused for its own tasks](bug-search-evicts-own-shard-tasks.md), `DemotedTasks`
lets up to eight searches exceed its capacity, and evicts by age only beside another search of the same shape.

**State.** Open, and no fix was tried. The earlier rule was worse: it refused even one such search on an idle node.

**Test.** `ShapeMixTest.searchesOverManyShardsThatCannotAllFinishAreRefusedBeforeTheirTimeout` is expected to fail.
