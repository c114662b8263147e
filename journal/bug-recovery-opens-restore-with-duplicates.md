# A restore that a recovery opened stored an id twice

**Found by** the project's own records.

**Symptom.** After a recovery of the metadata group had opened a complete restore, a write to a re-created id added a second document.

**Cause.** The recovery skipped the restore's last step, which removes tombstones whose ids a later generation holds. It checked only suspended shards.

**Fix.** `RestoreRecovery` runs that step on the other shards before it opens an index that has had no write.

**Cost.** Such a recovery reads the tombstones of the sealed partitions.

**Test.** `SnapshotOverlapScenarioTest.tombstoneThatExpiredBetweenCheckpointsDoesNotDuplicateItsId`.
