# A rollback to 0.4.0 deleted a quarantined replica

**Found by** an independent tester (a model), in a fix that no release had.

**Symptom.** Release 0.4.0 silently removed `quarantine/replica-shard-N`, which may hold the only copy of some writes.

**Cause.** It deletes every entry of `quarantine/` that is not an expelled member.

**Fix.** Such replicas go to `quarantined-replicas/`, which it does not read.

**Tests.** `DisputedReplicaScenarioTest`, `ComparisonScenarioTest` and `RollbackScenarioTest` check the directory.
