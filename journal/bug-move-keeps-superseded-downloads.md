# A move kept one download for each leader of its source

- **Found by:** a developer (a model), in a [repair on scarce disks](bug-repair-on-scarce-disks-refuses-writes.md).
- **Symptom:** Each change of the source's leader left another copy of the partition on the target's replicas, on disk and in the heap, until the move ended.
- **Cause:** The `Import` of a deposed leader can arrive late, and a majority must then have its files. So no replica could delete them.
- **Fix:** From feature version 5 on, a leader's first `InspectImport` carries its term. Unless the move is imported already, the target's log then ignores the imports of earlier terms, and each replica deletes those downloads when it applies the entry. Checkpoints store the term.
- **Rejected:** Deleting when a later leader asks for its download. The target's leader could still append the earlier `Import`, and no follower could apply it.
- **Failed attempt:** The term in every `InspectImport`. A waiting move repeats that entry, and with the longer one a follower on a full disk was replaced sooner than `FullTargetScenarioTest` expects.
- **Cost:** An optional field in a log entry and in a checkpoint. A deposed leader's complete download is no longer used if its `Import` arrives second.
- **Test:** `MoveDownloadScenarioTest`, which was an expected failure, and `MoveApplierTest.importOfASupersededExportHasNoEffectAfterARestart`.
