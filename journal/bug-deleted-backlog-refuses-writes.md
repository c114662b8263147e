# The backlog of a deleted index got other indices' writes refused

**Found by.** The project's own records: one failure of `ExpandingRequestsIT.clientsThatNeverRead`.

**Symptom.** One index filled the write buffer and was deleted. In six of six trials, writes to another index got 429 for a further 0.3 to 0.6 s, although every node's buffer was empty.

**Cause.** A follower reports its backlog after each entry and each second. A leader that refuses writes appends no entry, so it acted on a report of up to a second ago.
The same happened when a flush ended a backlog. A deleted index's chunks also counted until its replicas closed, which follows the response to the deletion.

**Fix.** A follower that has reported a backlog checks it every 10 ms, and reports its end. A replica that has applied the deletion no longer counts its chunks as backlog.

**Failed attempt.** An earlier change made the preceding test wait for its flushes, which hid the bug. That wait is removed.

**Cost.** One timer for each follower while the buffer is full. A follower that has not yet applied the deletion still has a full buffer, and still stops writes.

**Tests.** `StateMachineDiskFaultTest.leaderLearnsOfTheEndOfABacklogBeforeTheNextTick` and `EngineMemoryTest.backlogOfADeletedIndexDoesNotFillTheBufferOfOthers`.
