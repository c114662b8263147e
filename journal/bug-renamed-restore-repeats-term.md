# Before the finalization, a renamed restore repeats a primary term

- **Found by:** an independent tester (a model).
- **Symptom:** At feature version 4, two restores under one new name both had term 1, so an outdated `if_seq_no` overwrote a later write.
- **Cause:** The map records released names only from version 5, and a restore read that empty record as "never used".
- **Fix:** Before version 5 every name counts as used, as for aliases. Version 3 has no terms.
- **Test:** `PrimaryTermScenarioTest.restoreWithoutAliasesChangesTheTermOfANameThatHadAnIndex`.
