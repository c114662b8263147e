# A repeated search lost a segment's matches

**Found by.** An independent tester (a model).

**Symptom.** After term statistics had changed, the fifth repeat of a `multi_match` had 69 of its 75 hits, until the cache entry was dropped.

**Cause.** A new ranking starts from the documents of the stale one. Those tiers used the threshold of the search that happened to trigger the computation. If that search needed nothing from the segment, an empty ranking was cached as complete.

**Fix.** `CachedRanking.openTiers` takes the collector that receives the documents. Nothing else changes. The other caches were read for values that depend on the request that built them: postings of phrases and patterns, resident terms, ordinals, element data, automata and fuzzy statistics. A phrase's tiers depend on the shard's average length at the time, but record it. The others depend only on their key and leaf.

**Test.** `RepeatedSearchTest` repeats generated searches of every query type while the index changes, and compares each answer with one without cache and pruning. One of its two seeds failed before the fix.
