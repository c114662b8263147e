# A job was no task until its first batch ended

**Found by.** An independent tester (a model).

**Symptom.** `_tasks` did not list a job for up to 26 s. A client that followed the manual repeated it and applied a script twice, and a kill left it half done.

**Cause.** Only the end of a batch registered a job, and the earlier writes had no tag, so nothing else could.

**Fix.** A job opens its shards and tags its writes from the start, which needs no controller. A timer registers it after a second, with its last checkpoint, and the receipts cover the writes in flight. A job whose count of matches takes over a second cannot be listed yet, so it does not start if its client has disconnected.

**Not taken.** Registering before the first write unless the job is one small request. One small request can stall too, and registering every job would let short ones evict the results that clients poll for.

**Cost.** A short job that writes logs two more commands on each shard of its index. If its node dies, its entry stays on the shards until it is evicted. Past 32 jobs on a node, a job still registers only between batches.

**Test.** `JobLifetimeScenarioTest`: `jobWhoseFirstBatchStallsIsContinuedByAnotherNode`, `shortJobSendsNothingToTheController` and `jobWhoseClientHasLeftStartsOnlyWithinItsFirstSecond`.
