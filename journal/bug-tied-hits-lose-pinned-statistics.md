# `_delete_by_query` over two indices deleted more than matched

**Found by.** An independent tester (a model).

**How it showed.** With `min_score` over two indices that share ids, 137 documents matched and 145 were deleted.

**Cause.** The search for a batch's last id in the other indices dropped the pinned term statistics, so earlier
deletes raised its score.

**Fix.** `SearchSequence.selectIndices` passes the statistics on.

**Cost.** None.

**Test.** `MatchAgreementIT.deletesDoNotRaiseTheScoreOfTheSameIdInAnotherIndex`.
