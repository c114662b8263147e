# Health is green while overlapping recoveries leave a shard suspended

**Found by** a developer (a model), by reading the code. Only the simulation has shown it.

**How it showed.** Of two [overlapping recoveries](bug-concurrent-recoveries-suspend-shards.md), the second got 409. A minute later, health was green and a search got 503.

**Cause.** The run that succeeds commits `FinishRecovery`, which clears the one mark that both runs share. `ReplicaReport` does not say that a shard is suspended.

**State.** Open, and no fix was tried. Another recovery resumes the shard. If the failed run set the mark again, that would race with `FinishRecovery`,
so a fix should report suspended shards to the controller.

**Test.** `InterruptedRecoveryTest.healthIsNotGreenWhileOverlappingRecoveriesLeaveAShardSuspended` is expected to fail.
