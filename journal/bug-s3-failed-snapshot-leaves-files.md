# A failed snapshot kept its files, or later became `SUCCESS`

**Found by** an independent tester (a model).

| Case | Cause | Fix |
|---|---|---|
| The request was repeated after an outage, and the first one's files stayed. | Only the failed job in the map caused a cleanup, and the repetition replaced it. | Each snapshot first frees the files of abandoned ones. |
| The service paused during the commit. The client got 500, and the snapshot was `SUCCESS`. | An unknown outcome was reported as a failure. | `SnapshotCommit` cancels a write that has not begun. Otherwise it waits until the repository answers, and repeats the write, which is conditional. |
| The controller changed during that outage, and its successor failed the job. | It did not know of the write. | A controller fails a job that it has inherited only after it has aborted the pending snapshot in the repository, and found it unfinished. |

**Not chosen.** Deleting the finished snapshot of a failed job would remove a backup that a listing has shown.

**Cost.** A job whose repository fails during its commit stays active until the repository returns. An inherited job waits for up to an hour, so that a repository that is gone can still be removed; its failure then says that the outcome is unknown.

**Tests.** `S3SnapshotIT.commitWhoseResponseIsLostBeforeAnOutageIsReportedAsASuccess`, `SnapshotScenarioTest.nextSnapshotFreesTheFilesOfAFailedOneThatLeftTheMap` and `snapshotThatANewControllerHasFailedDoesNotSucceedLater`.
