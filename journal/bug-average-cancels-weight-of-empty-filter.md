# `score_mode: avg` dropped the weight of a function with an empty filter

**Found by.** An independent tester (a model).

**How it showed.** One function with `"weight": 4` and `"filter": {"bool": {}}` scored 1, and 4 in OpenSearch.

**Cause.** A lone function without a filter skips the average, which would cancel its weight. Only `match_all` counted as no filter.

**Fix.** From feature version 5 on, an empty `bool` does too. Of 20 filters under three modes, no other differed.

**Test.** `ClientRequestsTest.averageKeepsTheWeightOfOneFunctionWithAnEmptyFilter`.
