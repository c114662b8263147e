# A repeated search lost a segment's matches

**Found by.** An independent tester (a model).

**Symptom.** After term statistics had changed, the fifth repeat of a `multi_match` had 69 of its 75 hits, until the cache entry was dropped.

**Cause.** A new ranking starts from the documents of the stale one. Those tiers used the threshold of the search that happened to trigger the computation. If that search needed nothing from the segment, an empty ranking was cached as complete.

**Fix.** `CachedRanking.openTiers` takes the collector that receives the documents. Nothing else changes.

**Elsewhere.** On a node, `dis_max`, `query_string` and `simple_query_string` keep all 75 hits and their scores while statistics and boosts change.

**Test.** `RepeatedSearchTest` repeats generated searches of every query type while the index changes, and compares each answer with one without cache and pruning. With the fix undone, it failed with each of four seeds.

## Review of the caches

Each cache of release 0.3.0 was read for a value that depends on the request that built it.

| Cache | Its value depends on |
|---|---|
| Rankings | The statistics and the page size. It records the statistics, and whether it is complete. |
| Phrases, their alternatives, sums of terms | The key and the leaf. Tiers also depend on the shard's average length, and record it. |
| Patterns, resident and buffered terms, keyword ordinals, nested elements | The key and the leaf, without regard to deletions. In a growing leaf, also its recorded document count. |
| `SharedBuilds` | The same. A build has its own memory account, outlives its request, and a failure is not kept. |
| Automata, date formats, fuzzy frequencies | A key with every option, in one statistics version for the last |
| Analyzers, sizes of definitions, parsing costs | An immutable definition |
| `TokenStreamCache` | The analyzer and the thread. `ExpansionMeter` resets its limits for each text. |
| Keys of a `date_histogram` by span | One request. They [depended on the first value](bug-fixed-interval-daylight-saving-gap.md) in a span. |
| Read plans, `CoverResolver`, term indexes of `TermCounts` | Inputs that each use compares again |
| `DocumentSizes`, `CostlyShapes`, `FloodDetector`, clustering models | Earlier requests or merges. They decide memory, priority or layout, and no hit or score. |
