# With Ratis, a damaged `raft-meta.conf` was never repaired

**Found by** an independent tester (a model).

**How it showed.** After one flipped bit, the replica failed to open every 2 s. Each attempt retained 16 MiB of direct memory, until no replica opened.

**Cause.** The file has no checksum, and Ratis asserts that it equals the log's entry. Ratis does not close a log that it fails to load.

**Fix.** `ConfigurationFile` compares the file with the log or the checkpoint, and rewrites it. After a failed start, `RatisLogFactory` interrupts
that log's cache thread and removes its metrics.

**Failed attempt.** Removing only the metrics freed nothing. A heap dump showed the thread.

**Cost.** One small file write at most starts. The thread is found by its name in Ratis 3.3.0, which the test guards.

**Test.** `RatisRecoveryTest.restoresADamagedConfigurationFile` and `failedStartsRetainNoWriteBuffer`.
