# A slow multipart completion failed a snapshot

**Found by** an independent tester (a model).

**Symptom.** A service that took 90 s to assemble a file, and sent white space meanwhile, got the file four times. Then the snapshot failed.

**Cause.** The wait for the completion reported no progress, so `StallDetector` ended it after 20 s. For the same reason a `read_timeout` above 20 s had no effect.

**Fix.** Each read of the completion's body counts as progress, for at most an hour an attempt. A stall needs at least twice the `read_timeout`.

**Failed attempt.** The progress first went to the detector with which the repository was opened, but each file has its own. The unit test passed, and the run on a process did not.

**Test.** `S3RepositoryTest.whiteSpaceOfASlowCompletionCountsAsProgress`. No test covers the long `read_timeout`.
