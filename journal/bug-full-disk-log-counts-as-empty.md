# A log on a full disk counts as empty for a rebooted voter

**Found by** the project's own records, and confirmed in the simulation.

**Symptom.** C was down while A and B acknowledged writes. B returned on an older disk, and A with an intact log, damaged checkpoints and 3 KB of free space. B and C served without the writes, which stayed lost after A had space again. With free space, the writes survive.

**Cause.** A has no space for a peer's checkpoint, so `ReplicaReconciler` marks it for replacement. `LogPositionExchange` then answers with an empty log, and B stops withholding its vote.

**Open.** No fix was tried. Such a replica could answer 503, like [an unreadable one](bug-unreadable-log-counts-as-empty.md).

**Test.** `RollbackScenarioTest.logOnAFullDiskDoesNotCountAsEmpty` is expected to fail. `logBesideADamagedCheckpointKeepsItsWrites` is the same case with free space.
