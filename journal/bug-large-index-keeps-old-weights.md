# A large index kept its old term weights after a load

**Found by.** The project's own records.

**Symptom.** After 300,000 documents were added to a million, the ranking was that of the old documents until one more write.

**Cause.** The old version served until the index had doubled, and its successor applied only from the next write on.

**Fix.** From feature version 5 on, a search uses the counts of the state that it reads, and no version. [The design](statistics-of-the-documents.md) has the options and the cost.

**Test.** `ExactStatisticsTest.statisticsDependOnlyOnTheDocuments`.
