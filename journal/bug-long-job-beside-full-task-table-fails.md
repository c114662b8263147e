# A job that never became a task failed after ten minutes

- **Found by:** an independent tester (a model). It is a regression of [closing lost jobs](bug-lost-short-jobs-evict-task-receipts.md).
- **Symptom:** A waiting `_update_by_query` that had lost the last task slot in its first second ended with 500 after 605 of 650 documents.
- **Cause:** `LostJobCloser` counted a job's age from its opening, although it still wrote.
- **Fix:** It counts from the job's last write to the shard.
- **Cost:** Such a job still fails if it writes to a shard again after a pause of 10 minutes. The manual says so.
- **Test:** `LostJobScenarioTest.jobThatNeverBecomesATaskRunsForAsLongAsItWrites`, which failed without the fix.
