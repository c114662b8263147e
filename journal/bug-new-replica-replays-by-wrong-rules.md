# A new replica replayed entries of 0.1.0 by the wrong rules

**Found by** an independent tester (a model).

**How it showed.** After clean upgrades from 0.1.0 to 0.2.0 and to this release, an added replica had none of 50 acknowledged
conditional updates. Health was green.

**Cause.** The log still began at entry 1, so the replica replayed it. It [took](bug-upgrade-chain-changes-outcomes.md) the entries of 0.2.0
as evidence that 0.2.0 had replayed the older ones, but 0.2.0 had started from a checkpoint.

**Fix.** A replica that opens without a log gets a marker file. At an entry of version 1 it copies a checkpoint from a peer. Only
after `kavra recover`, if no peer has one, does it replay the entry.

**Rejected.** Truncating the log instead: both implementations delete only whole files. A missing `checkpoints/` as the sign of a
new replica: a copy that omits empty directories would block every replica.

**Cost.** Such a replica copies a checkpoint in addition to a short log.

**Test.** `ReplayLimitTest.newReplicaCopiesACheckpointUnlessNoPeerHasOne`.
