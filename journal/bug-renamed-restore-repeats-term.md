# Before the finalization, a renamed restore repeats a primary term

- **Found by:** an independent tester (a model).
- **Symptom:** At feature version 4, two restores under one new name both had term 1, so an outdated `if_seq_no` overwrote a later write.
- **Cause:** The map records released names only from version 5, and a restore read that empty record as "never used".
- **Fix:** Every restore gets a term. The first fix did so only before version 5, and the tester then showed the same in two new clusters. Version 3 and a controller of 0.4.0 assign none.
- **Cost:** The answers of the format 4 fixture have term 1 for such a restore. `StoredFormatIT` now expects one higher term there; the fixture is unchanged.
- **Test:** `PrimaryTermScenarioTest.restoreWithoutAliasesChangesTheTermOfANameThatHadAnIndex`.
