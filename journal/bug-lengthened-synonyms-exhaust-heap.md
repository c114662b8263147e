# Synonyms that a filter lengthens exhausted the heap

**Found by** a developer (a model), after [the first estimate of analyzers](bug-analyzers-exhaust-heap.md).

**How it showed.** A `mapping` character filter turned each letter of 3,000 synonym rules into 250. The creation ended a 256 MB node, and so
did a restore with such `index_settings`, and one phrase of a million words. With 60 smaller indices of that kind, the node could not restart.

**Cause.** The limit on definitions counted the text of a rule, but Lucene stores what the earlier components emit, and needs a node for each
character of the longest phrase while it builds. A restore validated changed analyzers before any check of size.

**Fix.**

- `SynonymSizes` analyzes the rules without retaining them. The controller does that outside its control executor, before a build, and adds
  the growth to the estimate. The recent updates of the map and `_analyze` count it too.
- A restore checks the size before it validates.
- A process builds one large set of analyzers at a time.
- A synonym of over 32 KB gets 400. It was an internal error, which the sender repeated for 25 s.

Stored definitions are never refused, and no term changes. An upper bound from the text was not chosen: `& => and` would have tripled the
count of an ordinary list.

**Cost.** Each process analyzes a synonym list up to twice more before its first build.

**Test.** `AnalysisDefinitionTest.sizeEstimateCountsSynonymRulesAsAnalyzed`, whose earlier definition could not be built, and the three tests
after it; `LargeDefinitionScenarioTest.synonymsThatAFilterLengthensPastTheHeapAreRefused` and `analyzersOfARestoreAreRefusedBeforeTheyAreBuilt`;
`LargeMapTest.historyOfUpdatesWithLengthenedSynonymsIsShort`.
