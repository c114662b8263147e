# A recovery ignored a joiner that had caught up and restarted

**Found by** a model reading the code, and reproduced in the simulation.

**How it showed.** A shard's only voter was lost while the map still listed its second copy as a joiner. The shard was abandoned.

**Cause.** The plan asked only whether a replica had caught up since it was opened.

**Fix.** Without a known survivor, the recovery waits for the joiners to open, and continues from one whose stored vote shows that it caught up.

**Cost.** A joiner that never opens delays the recovery by 5 minutes.

**Test.** `InterruptedRecoveryTest`, cases `RESTARTED_JOINER_AND_*`.
