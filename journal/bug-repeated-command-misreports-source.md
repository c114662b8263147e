# A repeated `kavra reindex` misreported its source

**Found by.** An independent tester (a model).

**Symptom.** Repeated without `--delete-source`, the command said that the source had a write block. The task had deleted it.

**Cause.** The command found the task by its description, and reported by its own options.

**Fix.** The status of a live reindex has `source`, `destination` and `delete_source`. The command refuses a task whose source or `delete_source` differ, and says that it keeps the rate and the definition.

**Cost.** A node of release 0.4.0 does not report these, so the command then names the task and exits with 1.

**Test.** `JobsIT.repeatedReindexCommandJoinsOnlyATaskWithItsOptions`.
