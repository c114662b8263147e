# A recovery plan reported no copy beside intact closed replicas

**Found by** an independent tester (a model).

**How it showed.** The survivor of an interrupted recovery stayed unreadable on a running node, and the replicas that the recovery had closed became readable.
The plan said "No copy is left", and advised deleting the index.

**Cause.** `ReplicaReconciler` reported a closed replica like a damaged one, so `RecoveryPlan` could not distinguish them.

**Fix.** Each node lists its closed replicas in the survey. The plan names them and the survivor, and says how to use them. The plan of an abandoned
shard names the copies that it reopens.

The closed replicas do not become candidates. The survivor may have acknowledged writes, and continuing from them would delete its files, so the
operator decides by [stopping its node](../docs/operations/recovery.md).

**Cost.** One more field in the survey.

**Test.** `InterruptedRecoveryTest.planListsClosedCopiesIfTheSurvivorStaysUnreadable`.
