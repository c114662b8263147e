# A stored analyzer with over 100 filters did not open

**Found by** an independent tester (a model).

**How it showed.** After a clean upgrade from 0.1.0, such an index could be neither read nor deleted.

**Cause.** Release 0.2.0 added its limits on filters and synonym pairs where analyzers are built, which stored definitions also reach.

**Fix.** `AnalysisRequests` applies both limits when a request is parsed.

**Cost.** None.

**Test.** `AnalysisDefinitionTest.filterCountIsLimitedOnlyInARequest`.
