# After an upgrade, an intact majority waited for one lost node

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** A shard had entries of 0.1.0 and 0.2.0, and 0.2.0 crashed with one write only in the leader's log. That node failed while the others
copied its checkpoint, and they answered 503 until `kavra recover`.

**Cause.** The write was past the [replay limit](bug-lagging-replica-replays-by-wrong-rules.md) of both.

**Fix.** A replica that followed 0.2.0 waives its limit once it has led for three ticks without a follower that is ahead. It then continues as it would
have under 0.2.0, and the others copy its checkpoint. A replica whose log had no command also waives it, unless it has since applied an entry of version 1.

**Rejected.** Never limiting such a replica: one that 0.2.0 had caught up in part would keep its wrong state.

**Cost.** While a majority copies the checkpoint, the shard is unavailable. Stopping writes before the upgrade avoids that. The reproduction limits
the copy to 1 MB/s, so the shard returns after 35 s. That script waits 30 s, and so still fails; a copy that waits 60 s passes.

**Test.** `GroupReplicaTest.oneReplicaWaivesAnOptionalCheckpointOnlyOnceItsSourceIsLost`, `ReplayLimitTest`.
