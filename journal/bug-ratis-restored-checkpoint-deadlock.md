# With Ratis, a checkpoint was not repaired if the log ended with a restore

**Found by.** An independent tester (a model).

**How it showed.** An index was restored, and got no write. One node was killed, and another stopped with a damaged
checkpoint. With only these two running, the shard did not answer within 60 s. The default log, or a write after the restore,
avoided it.

**Cause.** The new checkpoint [must include the restore](bug-read-error-installs-empty-checkpoint.md). A Ratis peer without a
leader confirms a committed entry by the term of the next entry, and the last entry has none.

**Fix.** The request carries the entry's own term, and the peer accepts either. It also applies the entry at once. No cost is known.

**Test.** `RatisLogTest.suppliesACheckpointThatIncludesTheLastEntry` and the same case in
`SimulatedRaftLogTest`.
