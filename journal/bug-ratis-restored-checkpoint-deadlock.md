# With Ratis, a checkpoint is not repaired if the log ends with a restore

**Found by.** An independent tester (a model).

**How it shows.** An index was restored, and got no write. One node was killed, and another stopped with a damaged
checkpoint. With only these two running, the shard did not answer within 60 s. The default log, or a write after the restore,
avoids it.

**Cause.** The new checkpoint [must include the restore](bug-read-error-installs-empty-checkpoint.md). A Ratis peer without a
leader confirms a committed entry by the term of the next entry, and the last entry has none.

**Status.** Open; no fix was tried. The request could carry the entry's own term.

**Test.** `RatisLogTest.suppliesACheckpointThatIncludesTheLastEntry` is expected to fail. The same case passes in
`SimulatedRaftLogTest`.
