# Analyzers that are far larger than their definitions exhausted the heap

**Found by.** A developer (a model), while filling [all limits at once](memory-limits.md#all-limits-at-once).

**Symptom.** A 256 MB node exited at the creation of its 13th index with 400 synonym rules of 100 words each.

**Cause.** The limit on definitions counted only their text. A rule of n words builds n² pairs, and each analyzer builds its own copy of every list that it uses. The analyzers of replaced definitions also stayed while the recent updates of the cluster map had those.

**Fix.** `AnalyzerSizes` estimates the pairs and the copies. They count against the limit on definitions, before the controller builds them for validation, and against the 2 MB of recent updates. Stored definitions open as before.

**Test.** `LargeDefinitionScenarioTest.analyzersThatExceedTheHeapAreRefusedBeforeTheyAreBuilt` and `LargeMapTest.historyOfSmallUpdatesWithLargeAnalyzersIsShort`.

An independent tester (a model) then ended a node with synonyms behind an `edge_ngram` tokenizer, which expands each rule before it is built. The estimate now includes n-grams and path hierarchies (`synonymsThatTheirTokenizerExpandsPastTheHeapAreRefused`). Filters that lengthen the rules are [measured](bug-lengthened-synonyms-exhaust-heap.md).
