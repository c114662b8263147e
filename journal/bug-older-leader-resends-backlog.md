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

**Test.** `StaleRejectionTest`. One gap gave 81 rejections, and now gives one.
