# Each new field stalled every search of a node if the index had many synonyms

**Found by.** An independent tester (a model).

**How it showed.** With 40,000 synonym rules, three documents with a new field gave an unrelated index a p99 of 2.6 s
and some 429s.

**Cause.** Analyzers are cached by the identity of their settings, and every schema change decoded a new instance. The
next search rebuilt them on an I/O thread.

**Fix.** Equal analysis settings are interned, so analyzers are built once on each node. `SearchCompiler` builds them
on the blocking executor, and the index's searches wait for that without a thread. The script's p99 for the unrelated
index is now 8 ms.

**Cost.** One change of thread for a node's first search with new analysis settings.

**Test.** `LargeMapTest.decodedDefinitionsShareTheirEqualPartsAndTheirAnalyzers`, and a case of
`IndexDefinitionScenarioTest`.
