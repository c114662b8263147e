# A failed snapshot kept its files, or later became `SUCCESS`

**Found by** an independent tester (a model).

| Case | Cause | Fix |
|---|---|---|
| The request was repeated after an outage, and the first one's files stayed. | Only the failed job in the map caused a cleanup, and the repetition replaced it. | Each snapshot first frees the files of abandoned ones. |
| The service paused during the commit. The client got 500, and the snapshot was `SUCCESS`. | An unknown outcome was reported as a failure. | `SnapshotCommit` cancels a write that has not begun. Otherwise it waits until the repository answers, and repeats the write, which is conditional. |

**Not chosen.** Deleting the finished snapshot of a failed job would remove a backup that a listing has shown.

**Cost.** A job whose repository fails during its commit stays active until the repository returns.

**Not covered.** A new controller that takes over during that outage does not know of the write, and fails the job. `SnapshotScenarioTest.snapshotThatANewControllerHasFailedDoesNotSucceedLater` is expected to fail.

**Tests.** `S3SnapshotIT.commitWhoseResponseIsLostBeforeAnOutageIsReportedAsASuccess` and `SnapshotScenarioTest.nextSnapshotFreesTheFilesOfAFailedOneThatLeftTheMap`.
