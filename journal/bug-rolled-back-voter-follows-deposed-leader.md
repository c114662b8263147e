# A rolled-back voter followed a deposed leader

**Found by** an independent tester (a model).

**Symptom.** The machine of leader A was suspended. B and F acknowledged writes and crashed, and F restarted from an older disk. When A resumed, A and F served reads without those writes, and acknowledged new ones.

**Cause.** The [rule for unproven disks](bug-last-second-rollback-loses-writes.md) restricted only votes. F had also forgotten its term, which is what excludes a deposed leader.

**Fix.** An unproven voter ignores a leader until either enough other voters have answered, none with an entry of a later term, or that leader has confirmed a read index. The ignoring voter takes no part in that confirmation.

**Not chosen.** The term of the record in shared memory, which a reboot removes. The answers alone: a voter that reaches only the leader would never catch up.

**Cost.** A rebooted voter joins one round trip later. No message changes.

**Tests.** `RollbackScenarioTest.rolledBackVoterDoesNotFollowADeposedLeader` and `rebootedVoterThatReachesOnlyTheLeaderCatchesUp`.
