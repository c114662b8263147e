# Two overlapping recoveries reported success and left shards suspended

**Found by** an independent tester (a model).

**How it showed.** `kavra recover` ran on two nodes at once. Both answered 200, and the shards refused requests.

**Cause.** The second run suspended a shard again before the first had recorded it. The survivor then ignored the second run's last step.

**Fix.** That step fails with 409, and the next plan lists the suspended shard.

**Cost.** None.

**Test.** `InterruptedRecoveryTest.recoveryThatOverlapsAnotherFailsAndCanBeRepeated`.
