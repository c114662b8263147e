# A full search replica stopped writes

**Found by.** An independent tester (a model), who tested the new column limit.

**How it showed.** A search replica at its column limit caused 429 for every new document, while health was green.

**Cause.** The leader took the reports of all followers into its budget.

**Fix.** It takes only those of voters. A search replica stops applying when its columns are 50% past their limit.

**Cost.** None.

**Test.** `ReplicaHeapsTest.fullSearchReplicaRefusesNoWrite`.
