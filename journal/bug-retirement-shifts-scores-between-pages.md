# A retirement, a restart or a network cut changed scores

**Found by.** The project's own records (retirement and cut), and an independent tester (a model) (restart).

**Symptom.** Page 2 repeated page 1, or nodes disagreed, with no write between the searches.

**Cause.** A lagging version was state outside the logs. A restart of all nodes lost it, a retirement lost the count of changes that validated it, and a node that could not reach the builder missed its successor.

**Fix.** From feature version 5 on, a search uses the counts of the state that it reads, and no version. [The design](statistics-of-the-documents.md) has the options and the cost. No node needs another coordinator, so a cut costs no availability.

**Test.** `ScoreHistoryIT.scoresEqualThoseOfAFreshIndexAfterAnyHistory` and `ExactStatisticsTest`.
