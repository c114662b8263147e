# Two crashed upgrades in a row lost an update

**Found by** an independent tester (a model).

**How it showed.** Release 0.1.0 crashed. Release 0.2.0 replayed its log, acknowledged conditional updates and crashed before a checkpoint. After the next upgrade one of 50 updates was gone.

**Cause.** The [fix of the replay](bug-upgrade-replays-refused-update.md) gave the old entries the outcomes of 0.1.0, but the later ones had followed those of 0.2.0.

**Fix.** Before it applies its first entry, a replica reads ahead to the first committed command of a later version. If that is 2, it replays the entries of version 1 as 0.2.0 did.
A replica that was down while 0.2.0 ran [copies a checkpoint](bug-lagging-replica-replays-by-wrong-rules.md).

**Cost.** A log of 0.1.0 is read twice.

**Test.** `ReplayLimitTest.replicaThatFollowedRelease2RepeatsItsReplay`.
