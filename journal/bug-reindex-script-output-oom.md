# A `_reindex` script ended each node that resumed it

**Found by.** An independent tester (a model).

**Symptom.** A script that added 60 KB to each of 10,000 documents caused an `OutOfMemoryError` on one node after another.

**Cause.** The results of a whole batch were created at once, in no account. Takeovers had no limit.

**Fix.** `WriteSlice` creates at most 2 MB and one document at a time, reserves the heap of each execution, and accounts for the results. A resumed attempt first stores that its predecessor was lost, and the next checkpoint clears that count. At five the task fails. An attempt that its own node has ended, as at the timeout of a fence, does not count.

**Failed attempts.** The count first applied to a live reindex too. Ordinary faults then failed it in `LiveReindexScenarioTest.historyIsRightUnderRandomFaults`, for three or four of four seeds, also when every round cleared the count. A [delay before the count](bug-crash-spreads.md) solved that.

**Cost.** The count needs feature version 5. A sound task fails too if it loses five nodes, each before its first batch ends.

**Test.** `ReindexScriptTest`, and in `JobLifetimeScenarioTest` `taskThatEndsEachOfItsNodesFails` and `taskThatMakesProgressSurvivesAnyNumberOfCrashes`.
