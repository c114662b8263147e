# Many top_hits aggregations with a large query exhausted the heap

**Found by.** An independent tester (a model), with seed 114 and 40 rounds of `MultipliedLimitsIT`.

**Symptom.** One `_msearch` of 4 MB, whose searches had nested queries with hundreds of terms and many `top_hits` aggregations, ended a node with a 400 MB heap, in three of three runs.

**Cause.** Each `top_hits` bound its own scorer of the whole query in each leaf, and reserved nothing for it. The heap dump had 1,477 such scorers, with 1.25 million terms and 290 MB.

**Fix.** A scorer has no position, so `LeafBinder.bindSharedScorer` gives one to all `top_hits` of a leaf's plan. Reserving each copy would have refused searches that need little memory. The cost is one small map for each plan.

**Test.** `SearchMemoryTest.topHitsAggregationsShareTheScorerOfTheQuery`.
