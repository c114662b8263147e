# The end of a move changed scores

**Found by.** An independent tester (a model).

**Symptom.** Page 2 repeated page 1, with no write between them.

**Cause.** While a shard held a hidden copy, the index's size was unknown, so the old version served. After the move the search counted exactly.

**Fix.** From feature version 5 on, a search uses the counts of the state that it reads, and no version. [The design](statistics-of-the-documents.md) has the options and the cost. Snapshots now have the field totals of each partition, so that a count during a move needs no scan of lengths.

**Test.** `ScoreHistoryIT.scoresEqualThoseOfAFreshIndexAfterAnyHistory`, `ExactStatisticsTest.statisticsDependOnlyOnTheDocuments` and `StoragePropertyTest`.
