# A nested sort with a long `ids` filter made no progress

**Found by.** An independent tester (a model).

**Symptom.** With 60,000 ids the search ran until its timeout.

**Cause.** The lookup suspends when its time slice expires. Each new attempt created another `IdResolver`, which started at
the first id.

**Fix.** The resolver belongs to the task (`LeafContext.getTaskValue`), which also covers `top_hits` and `collapse`. It has
no cost.

**Test.** `ExcludedDocumentsTest.sortFilterWithManyIdsFinishesAlthoughEverySliceExpires`.
