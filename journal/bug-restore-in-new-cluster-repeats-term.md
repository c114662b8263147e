# Two new clusters that restore one snapshot give the same primary term

- **Found by:** an independent tester (a model).
- **Symptom:** Both restores had term 4, so an `if_seq_no` from the first cluster overwrote a later write in the second.
- **Cause:** Terms come from operation ids, which start at 1 in every cluster.
- **Fix:** A restore advances the operation ids past the stored term by the cluster id modulo 2^20.
- **Limit:** Clusters cannot coordinate, so two still share a term in about one case of a million.
- **Cost:** Terms, task ids and move ids are larger after a restore.
- **Test:** `PrimaryTermScenarioTest.clustersWithEqualHistoriesRestoreAnIndexWithDifferentTerms`.
