# A recovery plan reports no copy beside intact closed replicas

**Found by** an independent tester (a model).

**How it showed.** The survivor of an interrupted recovery stayed unreadable on a running node, and the replicas that the recovery had closed became readable.
The plan said "No copy is left", and advised deleting the index.

**Cause.** `ReplicaReconciler` reports a closed replica like a damaged one, so `RecoveryPlan` cannot distinguish them.

**State.** Open, and no fix was tried. The replicas must stay closed while the survivor may return. To use them,
[stop its node and run the command twice](../docs/operations.md).

**Test.** `InterruptedRecoveryTest.planListsClosedCopiesIfTheSurvivorStaysUnreadable` is expected to fail.
