# An unreadable log counted as empty for a rebooted voter

**Found by** the project's own records, and confirmed in the simulation.

**Symptom.** C was down while A and B acknowledged writes. B returned on an older disk, and A with a log that gave read errors for a minute. B and C served without the writes.

**Cause.** After five read errors a replica is marked for replacement. `LogPositionExchange` then answered with an empty log, as for a damaged one, so B [stopped withholding its vote](bug-last-second-rollback-loses-writes.md).

**Fix.** A log that is only unreadable answers 503, like one that has yet to open. A group with a leader still replaces it.

Before the finalization, the voter asks with `recovery.get_position`, and took its 409 for a lost log, although an unreadable one gets that too. In the simulation all 20 acknowledged updates were lost.
It now accepts only the 409 that this release sends for a log that never opens again. An older release's damaged log therefore counts only once that node is upgraded.

**Cost.** If one of three logs stays unreadable and both other voters need its answer after a reboot, the shard waits until the log is readable, its disk is emptied, or an operator recovers.

**Test.** `RollbackScenarioTest.unreadableLogDoesNotCountAsEmpty` and `UnfinalizedScenarioTest.unreadableLogDoesNotCountAsLost`.
