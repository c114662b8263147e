# A new text field was scored as if no document had it

**Found by.** An independent tester (a model).

**Symptom.** In a field that updates had added to 25,000 of 60,000 documents, rare and common words weighed the same, indefinitely.

**Cause.** A statistics version gave 0 documents for a field that it lacked, and its age was measured against the whole index.

**Fix.** From feature version 5 on, a search uses the counts of the state that it reads, and no version. [The design](statistics-of-the-documents.md) has the options and the cost.

**Test.** `ScoreHistoryIT.scoresEqualThoseOfAFreshIndexAfterAnyHistory`.
