# A live reindex omitted the deletes of its first comparison

**Found by** an independent tester (a model).

**Symptom.** An id was deleted with an external version just after the task's start. After the swap, a late write with a lower version got 201 and revived it.

**Cause.** The task read its first change positions only after the [first comparison](bug-live-reindex-skips-comparison.md), which takes seconds to minutes. Earlier tombstones are not copied.

**Fix.** It stores the positions first. Each attempt that has not copied a page then waits for a comparison.

**Limits.** The positions follow the task's registration by a few requests, as in 0.4.0.

**Test.** `LiveReindexScenarioTest.deletionDuringTheFirstComparisonLeavesATombstone`.
