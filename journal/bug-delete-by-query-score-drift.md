# `_delete_by_query` with `min_score` deleted more than had matched

**Found by.** An independent tester (a model).

**Symptom.** `_count` gave 4,000, and 4,465 documents were deleted, with no other client writing.

**Cause.** Each batch was scored with current statistics. The deletes made the term rarer, which raised the scores of the remaining documents.

**Fix.** A response reports the statistics that it used, and the later searches of its `SearchSequence` use them again. That includes the default pivot of `rank_feature`. Refusing such queries was rejected, since they are documented.

**Test.** `MatchAgreementIT.deletesDoNotRaiseOtherScoresPastMinScore`.
