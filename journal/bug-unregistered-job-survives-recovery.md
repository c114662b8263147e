# A job that was not a task reported writes that a recovery had lost

**Found by** the project's own records, and confirmed in the simulation.

**Symptom.** With 32 tasks running, a throttled `_update_by_query` could not become one. Its shard was lost and recovered during a pause. The job continued, and answered with success after the recovery, although its first batch was gone.

**Cause.** A recovery cancels only the jobs in the cluster map.

**Fix.** A job that did not start as a task compares the recovery counts of its shards with those at its start (`RecoveryDetector`). After a recovery it stops with an error, and no longer registers. A recovery gives every node its map before it ends, so a job that misses it has answered before that end, like any write that the operator sends again.

**Cost.** The client starts the job again.

**Test.** `UnregisteredJobRecoveryTest`.
