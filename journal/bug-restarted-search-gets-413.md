# A search got 413 because it was restarted

**Found by.** An independent tester (a model).

**Symptom.** A search with 40,000 `terms` that fit its budget got 413 while an alias was being added.

**Cause.** Every restart reserved the compiled search and the replies again, and released nothing.

**Fix.** `ReadScope.discardAttempt` returns them, also when a search is repeated with exact statistics. It has no cost.

**Test.** `ReadResourcesTest.restartReturnsTheMemoryOfTheEarlierAttempt`.
