# An `ids` clause missed a hit whose id its shard held twice

**Found by.** Reading the code.

**How it showed.** In a test of the engine, a partition outside the search had the id of a hit. The hit lost the score of an `ids` clause in `rescore`,
its explanation and its name in `matched_queries`. It was not seen on processes.

**Cause.** The tasks that evaluate given hits looked each id up in all partitions, and took the first document.

**Fix.** `IdResolver.createForHits` finds the document of every partition.

**Cost.** A second lookup for each id that exists, in these tasks only.

**Test.** `HiddenCopyTest`.
