# Recorded searches retained their compiled plans

**Found by.** An independent tester (a model).

**Symptom.** About 2,000 sequential `multi_match` searches over 100 fields exhausted a 400 MB heap.

**Cause.** `SearchReplay` keeps 2,048 requests. That of a local sub-request held a supplier that captured the compiled search and its schema.

**Fix.** The replay of a local request is compiled from its JSON. A request whose statistics and encoded plan exceed 2 KB is not recorded, so the ring holds about 6 MB at most. Such searches no longer warm the target of a move.

**Test.** `QueryRequestTest` and `SearchPhasesTest.recordsASearchForReplayOnlyIfItsPlanIsSmall`.
