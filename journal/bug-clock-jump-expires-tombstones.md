# A clock jump expired tombstones

**Found by** an independent tester (a model).

**How it showed.** The leader's clock advanced by an hour, and a write with an old external version revived a document 40 s after its deletion.

**Cause.** Expiry compared the wall clock of the current leader with that of the leader at the deletion.

**Fix.** Each replica samples its partitions' next `_seq_no` four times in a retention, on its monotonic timer. The leader logs the sample that is one
retention old as `ExpireTombstonesBelow`. No wall clock takes part.

**Rejected.** Delaying a limit on timestamps: a leader whose clock is behind still stamps a deletion as old.

**Cost.** After a restart of the leader or a move, tombstones last for up to one more retention.

**Test.** `GenerationScenarioTest.tombstoneLastsItsRetentionWhateverTheWallClocksShow`.
