# Health was green while overlapping recoveries left a shard suspended

**Found by** a developer (a model), by reading the code. Only the simulation has shown it.

**How it showed.** Of two [overlapping recoveries](bug-concurrent-recoveries-suspend-shards.md), the second got 409. A minute later, health was green and a search got 503.

**Cause.** The run that succeeds commits `FinishRecovery`, which clears the one mark that both runs share. `ReplicaReport` did not say that a shard is suspended.

**Fix.** A shard's leader reports the suspension, and the shard is then yellow, as in any unfinished recovery. Setting the mark again
would race with `FinishRecovery`.

**Cost.** One more field in each report.

**Test.** `InterruptedRecoveryTest.healthIsNotGreenWhileOverlappingRecoveriesLeaveAShardSuspended`.
