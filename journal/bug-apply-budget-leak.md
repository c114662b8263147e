# The budget of applied entries leaked on a full heap

**Found by.** An independent tester (a model), in an unreleased build.

**Symptom.** After 45 s of bulks, an idle 256 MB node had 1.5 of the budget's 2 MB reserved. At the limit, no shard applies entries of over 16 KB.

**Cause.** Since the limit [follows the free heap](bug-unrefusable-limits-exceed-heap.md), a replica could reserve by itself while its earlier request still waited. That request was then granted and counted a second time.

**Fix.** A reservation ends the replica's wait.

**Test.** `ApplyBudgetTest.waitingReplicaThatReservesAfterTheLimitHasGrownIsCountedOnce`.
