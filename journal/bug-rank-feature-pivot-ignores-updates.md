# The default pivot of `rank_feature` ignored updates

**Found by.** An independent tester (a model).

**Symptom.** After partial updates of the feature, the pivot was still the old mean, and the feature no longer affected the order.

**Cause.** The mean was part of the statistics version, and an update in place is no change of text.

**Fix.** From feature version 5 on, each search counts the mean, and no node caches it ([design](statistics-of-the-documents.md)). The cost is two scans of the column for each search without a `pivot`.

**Test.** `ScoreHistoryIT.scoresEqualThoseOfAFreshIndexAfterAnyHistory`.
