# The receipts of jobs could exceed a heap

**Found by** the project's own records, and confirmed in the simulation. No run ended a node.

**Symptom.** A paused task kept the receipts of its whole last batch on the shards, and each checkpoint encoded them. With batches of 10,000 ids of 512 bytes, that is 11 MB for each of 32 tasks and 160 other jobs, by the job's estimate of 128 bytes plus two for each character.

**Cause.** The limit of 4 MB applied to each job, and only between batches.

**Fix.** `ReceiptBudget` gives a task 4 MB divided by the number of tasks, and at least 256 KB, which is also the share of a job that is not a task. A job writes only the part of a batch that fits, and stores a checkpoint before the next part. By the same estimate, 32 tasks hold at most 18 MB on all shards together, and the 160 others 40 MB.

Rejected: a limit in the shard, which changes the effect of entries, and lets paused tasks block all others.

**Limits.** The receipts are still in no heap account. A job on a node of 0.4.0 has the old limit. A lost attempt adds one share until the next checkpoint.

**Cost.** More checkpoints while many tasks run. A conflict with `conflicts=abort` ends a large batch after its current part.

**Test.** `JobReceiptsScenarioTest`.
