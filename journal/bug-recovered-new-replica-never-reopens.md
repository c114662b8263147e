# A recovered new replica did not reopen

**Found by** an independent tester (a model).

**How it showed.** After `kavra recover` and a crash, a replica with entries of 0.1.0 asked the expelled nodes for a checkpoint forever. No
release had this bug.

**Cause.** The recovery let it [replay those entries](bug-new-replica-replays-by-wrong-rules.md), but wrote no checkpoint afterwards.

**Fix.** That replay counts as one without files, after which a recovery writes a checkpoint.

**Cost.** None.

**Test.** `ReplayLimitTest.newReplicaCopiesACheckpointUnlessNoPeerHasOne`.
