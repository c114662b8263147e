# An older leader resent its backlog to an upgraded follower

**Found by** CI: `RollingUpgradeIT.olderReleaseRollsDirectly` got 429, "no space for 73 bytes", in one of four runs.

**Cause.** Leaders of 0.3.0 and 0.4.0 [resend their backlog for each rejection](bug-stale-rejections-fill-send-queue.md), and a follower rejected every append in flight after a gap.
The logs of the failed run are gone. Another run, with counters added to the leaders, showed backlogs of 2 to 6 MB for each of three shards, which an old leader sent up to four times. Its queue peaked below 10 MB of 32.

**Fix.** Before feature version 5, a follower rejects one append for each gap (`RejectionThrottle`). It answers later heartbeats without a rejection, and repeats the rejection after 0.2, 0.4, 0.8 and then every 1.6 s. No message changed.

Three processes, with eight sequential clients, and six resets of the follower's connections:

| Leader | Follower | Written by clients in each reset, MB | Received by the follower, MB | Writes with 429 |
|---|---|---|---|---|
| 0.4.0 | Before | 3.8 to 5.3 | 38 to 43 | 29 |
| 0.4.0 | After | 4.6 to 6.1 | 5.3 to 7.2 | 0 |
| 0.3.0 | Before | 4.6 to 5.6 | 39 to 40 | 14 |
| 0.3.0 | After | 3.7 to 5.9 | 4.4 to 7.0 | 0 |

**Cost.** A lost rejection delays a catch-up by up to 1.6 s.

**Limits.** A rolled-back follower under an older leader runs no code of this release, and still shows the bug. An older leader also has a window of 8 MiB for each group, so four full backlogs fill its queue.

## The test failed again

With the fix, CI failed once more with the same message, and kept no node logs. The test rolls back, so two of its steps restart an old follower under an old leader, and the last of them has no node of this release.

| Attempt to reproduce it, with 0.3.0 on a busy machine | Result |
|---|---|
| 27 steps | No 429 |
| 54 steps, with the peaks of all send queues logged | No 429. Two peaks passed 6 MB, both in the last step of a rollback. |
| 15 steps with 2 MB more a second, and 21 with a queue of 6 MB | No 429 |
| 15 steps in which the restarted node was paused half of the time | No 429. One peak of 6 MB, in a step forward. |
| 15 steps, with each resend of the old leaders logged | No 429. At most 5 resends by one leader in a step forward, and 8 between old nodes. |

So the step that failed is not known. Only between old nodes is the number of resends unbounded, and no change to this release can reach that.

Release 0.6.0 runs beside no such leader, so the throttle of rejections is gone, and `BalancedClient` again accepts no failure.

**Test.** `StaleRejectionTest` keeps the case of lost rejections. Its leader kept its term only because of the throttle, which was already off at feature version 5.
