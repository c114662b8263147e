# An interrupted recovery could not be repeated

**Found by** an independent tester (a model).

**How it showed.** Every copy of a shard had a damaged import, and the node that ran `kavra recover` was killed. A second run found nothing to
recover, and searches got 503. With one copy, health was green.

**Cause.** The suspended survivor no longer waits for a checkpoint, and a majority answers, so `RecoveryPlan` omits the shard.

**State.** Open, not tried. The survey could report suspended replicas, which it must distinguish from those of an index that is being deleted.

**Test.** `RecoveryScenarioTest.interruptedRecoveryOfDamagedImportsCanBeRepeated` is expected to fail.
