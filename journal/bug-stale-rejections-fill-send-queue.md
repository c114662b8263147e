# A leader resent its backlog for each stale rejection

**Found by** an independent tester (a model). It was the intermittent 429 "no space for 73 bytes" of `RollingUpgradeIT`.

**Symptom.** After a follower's restart, clients wrote 4 MB and the follower received 38 MB. The send queue to its node filled, and writes to other shards got 429.

**Cause.** Every append in flight after a gap is rejected. The first rejection ended probing at once, so `Replicator` sent the backlog, and each later rejection passed for a new gap.

**Fix.** Probing ends only at a response that rejects nothing. A connection keeps its order, so the stale rejections have arrived by then.

**Cost.** One more round trip before a follower's catch-up. No message changed.

**Not covered.** Each group has its own window of 8 MB, and the queue to a node holds 32 MB. More than four groups with a large backlog for one node can still fill it; that was read, and not run.

**Test.** `SlowGroupTest.resendsABacklogOnceAlthoughEachAppendAfterAGapIsRejected`: 30 entries were sent as 840 to 900 before the fix, and may now be at most 90.
