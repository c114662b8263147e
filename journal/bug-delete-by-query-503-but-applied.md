# `_delete_by_query` answered 503, and then deleted

**Found by.** An independent tester (a model).

**Symptom.** One shard's deletes had an unknown outcome and another's were refused. The status was 503, which promises that nothing is applied. A 403 could follow applied deletes too.

**Cause.** The status was the highest of the failures, and only a 429 or 503 after a confirmed delete became 500.

**Fix.** If any delete was or may be applied, every status but 409 becomes 500. It has no cost.

**Test.** `QueryDeletionTest`: `unknownOutcomeOutranksARefusal` and `statusIsForbiddenOnlyIfNothingWasDeleted`.
