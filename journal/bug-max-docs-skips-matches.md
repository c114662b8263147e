# A deletion with `max_docs` skipped matches after a conflict

**Found by** an independent tester (a model).

**How it showed.** With `max_docs=1500` and `conflicts=proceed`, it deleted 1,475 documents although matches remained.

**Cause.** The last batch was cut to the remaining count. After a conflict, the deletion went on behind the whole page.

**Fix.** It first deletes from the rest of that page.

**Cost.** None.

**Test.** `QueryDeletionTest.conflictDoesNotCountTowardsMaxDocs`.
