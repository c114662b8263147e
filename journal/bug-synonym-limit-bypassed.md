# An update evaded the limit on synonym pairs

**Found by** an independent tester (a model).

**How it showed.** Setting only `expand: true` on a rule of 15,000 words, or ending that rule with `=>`, exhausted the heap.

**Cause.** When the [limit moved to requests](bug-upgrade-refuses-stored-analyzer.md), it saw only the request's part of a definition, and counted an empty side of a rule.

**Fix.** `AnalysisSettings.merge` checks every merged definition that changes.

**Cost.** None.

**Test.** `AnalysisDefinitionTest.synonymPairsAreCountedInTheMergedDefinition`.
