# Concurrent searches each built the same field data

**Found by.** An independent tester (a model).

**Symptom.** After a merge, 95% of 150 collapsed searches a second got 429, and the node did not recover.

**Cause.** Every search that missed the cache started its own build. They advanced evenly, and ran out of memory or were evicted before one finished.

**Fix.** `SharedBuilds` has one build for each segment and key: ordinals, nested elements and their terms. The first search runs it in one step, which nothing cancels. That step soon loses its worker and continues at a low priority, holding the search's snapshot, so no executor is needed. The others abandon their planning, leave the queues through `TimeSlice.suspendUntil`, and get the value directly. Blocking them was rejected, since a step that uses no CPU time never loses its worker.

The cost is the wait: the reproduction had no failure, and a p99 of 660 ms. A fetch, rescore or count of statistics cannot wait, and builds its own copy. Phrases and patterns depend on the request, and stay in its budget.

**Test.** `SharedBuildTest`.
