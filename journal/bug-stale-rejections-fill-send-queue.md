# A leader resent its backlog for each stale rejection

**Found by** an independent tester (a model). It was the intermittent 429 "no space for 73 bytes" of `RollingUpgradeIT`.

**Symptom.** After a follower's restart, clients wrote 4 MB and the follower received 38 MB. The send queue to its node filled, and writes to other shards got 429.

**Cause.** Every append in flight after a gap is rejected. The first rejection ended probing at once, so `Replicator` sent the backlog, and each later rejection passed for a new gap.

**Fix.** Probing ends only at a response that rejects nothing. A connection keeps its order, so the stale rejections have arrived by then.

**Cost.** One more round trip before a follower's catch-up. No message changed.

**The same in many groups.** Each group had its own window of 8 MiB, and the queue to a node holds 32 MiB, so five backlogs could fill it. `SendWindows` now limits all groups to 16 MiB for each node.
Beyond that a group sends 64 KiB, or one entry, at a time, so it needs no wake-up from another group. Groups whose follower hangs can so slow the others' catch-up on that node. `SharedWindowTest` shows it.

**Test.** `SlowGroupTest.resendsABacklogOnceAlthoughEachAppendAfterAGapIsRejected`: 30 entries were sent as 840 to 900 before the fix, and may now be at most 90.
