# A knn outside the query lost a neighbor that was being replaced

**Symptom.** While a writer alternated the vector of the nearest document, 7 to 27% of the searches with a `knn` in `post_filter`, `must_not`, an aggregation, `rescore` or a function's filter omitted that document, with status 200. No release had the bug.

**Cause.** Every plan drops a neighbor whose checksum has changed since its selection. The shard then refuses the search, but it looked for such plans only among the positive clauses of `query`.

**Fix.** `QueryCompiler` lists every `knn` plan that it creates, and the shard checks that list.

**Test.** `NeighborSearchTest.replacedNeighborIsDetectedInEveryPosition`.
