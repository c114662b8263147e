# A recovery prefers a partial import, and drops writes of the source's survivor

- **Found by:** an independent tester (a model).
- **Symptom:** A source lost its majority while its move was catching up, and its survivor lagged. The recovery lost all 23 documents of the partition that had been created during the move and updated later, although the survivor had them.
- **Cause:** `MapRepair` ranked copies by their next `_seq_no`. A move sends each id only at its latest `_seq_no`, so an import is not a prefix of the source's history. The [fix that made an import a candidate](bug-recover-drops-partition-in-second-move.md) on a shard with a majority exposed this.
- **Fix:** If both copies are in the same move and the import is ahead, `ImportMerge` copies the source's changed ids into it, and the higher `_seq_no` of each id wins. It runs while both shards are suspended, before the map is repaired. No tombstone expires during a move, so no deleted document returns.
- **Before feature version 5:** The commands `ReadChanges` and `MergeChanges` are not available, and no existing command returns the `_seq_no` of an id. The source's copy wins if it has begun the move, because it is a prefix, and repeating the later writes restores the data. The writes that only the import has are lost. An import still wins against a copy from before the move.
- **A regression:** Another tester (a model) merged a document of 18 MB from release 0.1.0. It exceeded a log entry, so the recovery never ended. `MergeChanges` now has parts, as moves do (`changeThatExceedsALogEntryIsMergedInParts`).
- **Rejected:** Ranking an import by the last position at which it was complete. Either winner can lack writes that the other has.
- **Cost:** Two shard commands and one result in format 5. The recovery sends the ids that changed during the move once more, in batches of 1 MiB.
- **Tests:** `NewestCopyRecoveryTest.partialImportKeepsTheWritesOfBothSurvivors` and `writesOfTheSourceAreKeptBeforeTheFinalization`. `writesOfAPartialImportAreKeptBeforeTheFinalization` is expected to fail.
