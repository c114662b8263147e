# A lowered field limit failed a restore

**Found by** an independent tester (a model).

**How it showed.** After `total_fields.limit` was lowered below the field count, the index worked and its snapshot succeeded, but the restore got 400.

**Cause.** A restore validated the stored mapping as if a request had sent it.

**Fix.** A restore skips the field limit, which still refuses new fields. The memory limit on definitions still applies.

**Test.** `RestoreScenarioTest.mappingOverItsFieldLimitIsRestored`.

**Cost.** None.
