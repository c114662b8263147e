# A replica waived its replay limit while an intact peer was replaying

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** 0.2.0 had caught a replica up in part, and was killed with a log whose replay took over 6 s. After the upgrade, with green health,
that replica had 0 of 50 acknowledged updates.

**Cause.** The replaying leader handed over as stalled. The blocked replica saw no follower that was ahead, and
[waived its limit](bug-upgrade-majority-waits-for-one-node.md) after three ticks.

**Fix.** In those ticks it asks each peer for its blocked entry. A running replica without one, or with a later one, restarts the count.

**Also fixed.** A search replica that was ahead prevented the waiver, although no checkpoint is copied from one. It no longer counts
(`oneReplicaWaivesAnOptionalCheckpointOnlyOnceItsSourceIsLost`).

**Rejected.** A flag in the progress reports: a replica sends none during a long run of entries.

**Cost.** If the only intact replica's writer thread hangs, the shard waits until that node stops. A peer that has yet to open its log counts as lost.

**Test.** `GroupReplicaTest.leaderWaivesNoCheckpointThatASilentPeerCanSupply`.
