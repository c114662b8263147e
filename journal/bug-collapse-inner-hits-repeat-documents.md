# The inner hits of `collapse` differed from its groups

**Found by.** An independent tester (a model).

**Symptom.** A document with several values was in the inner hits of several groups. Under a normalizer that is not idempotent, a group had no inner hits.

**Cause.** The second search used a `terms` aggregation, which counts a document under each value, while a group has the documents with one lowest value. Its `terms` filter normalized the keys again.

**Fix.** From feature version 5 on, that search sets two internal options: the aggregation reads only the lowest value, and the filter takes the keys as indexed. The aggregation's size no longer equals the page's, since an index of another numeric type can add buckets.

**OpenSearch 3.5** refuses to collapse a document with several values, and also returns no inner hits under such a normalizer. The fix follows our documented grouping.

**Test.** `RankingIT.innerHitsAreTheDocumentsOfTheCollapsedGroup`.
