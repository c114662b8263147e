# Measuring synonyms exhausted the heap

**Found by** an independent tester (a model).

**How it showed.** One index creation with a 2 MB synonym phrase behind an `edge_ngram` tokenizer ended two of three nodes with 512 MB heaps. Another, with 1,000 analyzers over 50,000 rules, made writes of new fields to other indices get 503. Both were regressions of [the fix for lengthened synonyms](bug-lengthened-synonyms-exhaust-heap.md).

**Cause.** `SynonymSizes` analyzed the rules before their text was compared with any limit. It checked its bound between phrases, and held each analyzed phrase whole.

**Fix.** Rules whose text already exceeds the heap are not analyzed. `LengthLimitingAnalyzer` ends the measurement within a phrase. The estimate from the text reads the rules for each analyzer only if its tokenizer repeats characters.

**Test.** `AnalysisDefinitionTest.rulesWhoseTextExceedsTheHeapAreNotAnalyzed` and `measurementStopsWithinAPhraseThatExceedsTheHeap`.

**Cost.** None.
