# A reset of `max_voters` skipped its check

**Found by** an independent tester (a model).

**How it showed.** `{"max_voters": null}` on nine copies got 200, although more than seven copies need that setting.

**Cause.** `IndexSettings.checkVoterCount` read the values of a request, but not its resets.

**Fix.** It reads both.

**Test.** `SearchReplicaPlacementTest.eightCopiesRefuseAResetOfTheVoterCount`.

**Cost.** None.
