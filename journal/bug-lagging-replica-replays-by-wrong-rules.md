# A replica that skipped 0.2.0 replayed entries by the wrong rules

**Found by** an independent tester (a model).

**How it showed.** A node was down from 0.1.0 until this release. It then had none of 50 acknowledged updates, with green health.

**Cause.** It had a log, so it got no [marker](bug-new-replica-replays-by-wrong-rules.md), and took entries of 0.2.0 that it had just received as
evidence of a replay.

**Fix.** It sets the marker if the first entry of version 2 was not in its log when that opened.

**Limits.** This needs the `builtin` log, and that entry must be committed on the replica when it applies its first. So the upgrade steps
still require green health.

**Cost.** None.

**Test.** `WriteApplierTest.replicaThatSkippedRelease2CopiesACheckpoint`.
