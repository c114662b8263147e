# A create-only `_reindex` deleted documents

**Found by.** An independent tester (a model).

**Symptom.** With `op_type: create`, a script that set `ctx.op` to `delete` deleted existing documents of the destination. OpenSearch counts conflicts.

**Cause.** Only the `Create` action checked for an existing document.

**Fix.** Such a deletion is never sent. A search for the ids decides whether it counts as a conflict. As in OpenSearch, the deletion of an absent id counts in `deleted` instead of `noops`.

**Cost.** One search for each 1,000 such deletions.

**Test.** `JobsIT.scriptDeletesExistingDocumentsUnlessTheReindexOnlyCreates`.
