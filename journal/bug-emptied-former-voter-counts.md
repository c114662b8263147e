# A disk from before a change of voters led the former voters

**Found by** an independent tester (a model). Open after a reboot.

**Symptom.** The voters were A, B and C. C failed, D and E joined, and B was drained. A then started from a disk of before that, with C and an emptied B, and before D and E. They served stale reads, and acknowledged writes that were lost. In one run two clusters remained.

**Cause.** An [unproven voter](bug-last-second-rollback-loses-writes.md) counts an emptied one as an answer. B was the only former voter that knew of the change.

**Fix, without a reboot.** If [its record in shared memory](bug-rolled-back-sole-voter-serves.md) shows the rollback, A does not count an emptied voter. It waits for the later voters, or for a recovery.
The records of the single logs were tried first, and missed a shard that had since been deleted, along with its record.

**After a reboot, no running node can know.** A, B and C have the same disks and messages if no voter ever changed, A was rebooted, and B lost its disk. That is the loss of one disk of three, from which a shard must return without an operator.

**Attempt.** Never counting an emptied voter passes the test. It also stops every shard after a power loss that destroys one disk: 6 of 74 seeds of the simulation never settled, and `RollbackScenarioTest.rebootedVoterDoesNotWaitForALostLog` failed.
The operator's way out, `kavra recover`, would continue from the same old disks. It was undone.

**Not tried.** Asking the seeds first. It helps only if they name a later voter, which they did not here.

**Test.** `DiskMinorityScenarioTest.diskFromBeforeAChangeOfVotersDoesNotLeadTheFormerVoters` and `recoveryEndsTheWaitOfARolledBackVoterBesideAnEmptiedOne`. `rebootedDiskFromBeforeAChangeOfVotersDoesNotLeadTheFormerVoters` is expected to fail.
