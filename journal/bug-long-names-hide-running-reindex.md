# A repeated `kavra reindex` missed its task

**Found by.** The project's own records.

**Symptom.** With long names, or with the index in place of its alias, the command failed with "the destination must be empty".

**Cause.** It compared the description, which is truncated at 500 characters.

**Fix.** It compares `status.destination`, and then resolves the source.

**Cost.** None.

**Test.** `JobsIT.repeatedReindexCommandJoinsOnlyATaskWithItsOptions`.
