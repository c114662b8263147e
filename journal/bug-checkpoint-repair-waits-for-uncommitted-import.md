# A checkpoint repair waited for an import that no leader could commit

**Found by** a model reading the code, and reproduced in the simulation.

**How it showed.** One voter was down. Another had a damaged checkpoint, and an import in its log whose files it had never downloaded. The shard
stayed unavailable beside an intact replica.

**Cause.** The damaged checkpoint might have held the only copy of those files, so its replacement had to include the import. The peer could not
apply that entry without a leader.

**Fix.** The replica asks its peers whether they store the files. If one does, an earlier checkpoint is enough.

**Cost.** One more request to each peer, in that state only.

**Test.** `ReplicaRepairScenarioTest.checkpointIsRestoredIfThePeerHasTheFilesOfAnUncommittedImport`.
