# One slow document stopped the bulk writes of every other shard on its node

**Found by.** The project's own records, as a lead. A developer (a model) reproduced it.

**Symptom.** On a 512 MB heap, a document of 5 MB took 18 s in three `pattern_replace` filters. A bulk of 100 KB to another index took 18 s too.

**Cause.** An entry of over 1/128 of the heap took the whole `ApplyBudget`.

**Fix.** Entries of over half of the budget run one at a time, and count as that half. Other large documents still wait for a slow one, since the heap holds only one.

**Test.** `ApplyBudgetTest.ordinaryRunsContinueBesideALargeOneAndPassOneThatWaits`.
