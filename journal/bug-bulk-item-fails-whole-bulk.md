# One bulk item for an index under restore failed the other items

**Found by.** An independent tester (a model).

**How it showed.** A bulk for a healthy index and one under restore got 503 for every item, after 25 s despite
`timeout=3s`.

**Cause.** `SchemaResolver` held the whole chunk until the controller answered, and checked the deadline only then.

**Fix.** Each name of a chunk is resolved alone, and within it only the writes to the same id wait for a write that
needs the controller. That wait ends at the deadline. A write to a name that a restore has reserved gets 503 at once.

**Cost.** A write no longer waits for a restore that is about to end.

**Test.** `RestoreScenarioTest.bulkItemsForARestoredIndexFailAloneAndAtOnce` and
`WriteValidationScenarioTest.itemsThatNeedTheMetadataGroupFailAloneAndByTheTimeout`.
