# Lost short jobs evicted the receipts of a running task

- **Found by:** an independent tester (a model). It is a regression of [tagging a job from its start](bug-job-is-no-task-during-first-batch.md).
- **Symptom:** After eight crashes of a node that ran 30 short by-query requests each time, the takeover of a long task incremented 1,500 documents twice, and reported no failure.
- **Cause:** Nobody closed a job that lost its node before it became a task. With 256 open jobs, a shard evicted the oldest, which was the task.
- **Fix:** From feature version 5 on, a shard evicts only ended jobs. `LostJobCloser` bounds the open ones: a leader closes those that have not written for 10 s and are no task in a confirmed map, except the newest 64, which it closes after 10 minutes. It uses an existing command, so it also works before the finalization.
- **Rejected:** Evicting the least recently used job, which fails while a takeover waits. Refusing new jobs on a full table, which a move cannot do.
- **Cost:** A live job that is no task ends with 500 if it [pauses its writes](bug-long-job-beside-full-task-table-fails.md) to a shard for 10 minutes, or for 10 s beside 64 newer idle jobs. Before the finalization, about 200 jobs that are lost within 20 s can still evict a task.
- **Test:** `LostJobScenarioTest`, which failed under both versions without the fix.
