# A query with hit details had half the clause limit

**Found by** a developer (a model), from an independent tester's lead.

**How it showed.** A query of 600 terms got 400 "too many clauses" if the search had a scored `top_hits`, or `inner_hits` of
`nested` or `collapse`. OpenSearch answers it.

**Cause.** Those features compile the query again, and both compilations added to one counter.

**Fix.** The second compilation has its own counter, with the same limit. The memory estimate includes both.

**Cost.** Such a plan can be larger than before.

**Test.** `SearchFeaturesTest.clauseLimitCountsAQueryOnceIfHitDetailsRepeatIt`.
