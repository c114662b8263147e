# A log on a full disk counted as empty for a rebooted voter

**Found by** the project's own records, and confirmed in the simulation.

**Symptom.** C was down while A and B acknowledged writes. B returned on an older disk, and A with an intact log, damaged checkpoints and 3 KB of free space. B and C served without the writes, which stayed lost after A had space again. With free space, the writes survive.

**Cause.** A has no space for a peer's checkpoint, so `ReplicaReconciler` marks it for replacement. `LogPositionExchange` then answers with an empty log, and B stops withholding its vote.

**Fix.** Such a replica answers 503, like [an unreadable one](bug-unreadable-log-counts-as-empty.md).

**Cost.** If both other voters reboot meanwhile, the shard waits until that disk has space, or an operator recovers it.

**Test.** `RollbackScenarioTest.logOnAFullDiskDoesNotCountAsEmpty` failed without the fix. `logBesideADamagedCheckpointKeepsItsWrites` is the same case with free space.
