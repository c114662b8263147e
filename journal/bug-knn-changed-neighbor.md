# A knn search missed that a neighbor had changed

A search selects its neighbors, and reads them in a second round. A shard must refuse that round if a write between the two has changed a neighbor. Three cases gave wrong hits with status 200 under concurrent writes. No release had them.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A `knn` in `post_filter`, `must_not`, an aggregation, `rescore` or a function's filter lost its nearest document in 7 to 27% of the searches. | Every plan drops a replaced vector, but the shard checked only the positive clauses of `query`. | `QueryCompiler` lists every `knn` plan that it creates, and the shard checks that list. | `NeighborSearchTest.replacedNeighborIsDetectedInEveryPosition` |
| A search through a filtered alias had fewer than `k` hits. | The alias's filter was part of the selection, but not of the check. | The resolved query has both filters. | `VectorSearchIT.aliasSearchHasKHitsWhileANeighborLeavesItsFilter` |
| `min_score` 0.9 returned a hit with a score of 0.0001. | The fourth attempt accepts a replaced vector, and did not know the limit. | A query with a limit never accepts one. | `NeighborSearchTest.replacedVectorBeyondTheLimitIsNeverAccepted` |
