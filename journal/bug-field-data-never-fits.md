# A search whose field data could never fit got 429 at every attempt

**Found by.** The project's own records, as a lead. A developer (a model) reproduced it.

**Symptom.** On an idle 256 MB node with 500,000 documents, a search with 60 `terms` aggregations got "retry later" each time.

**Cause.** Only a single build was compared with the limit. Here the search's own earlier builds filled it. The same held for builds that fit their budget, but not the heap beside the node's data.

**Fix.** A refused build gives 413 with the limit, if the builds of its own search exceed the budget, or the most that the data has left free in the last minute.

**Test.** `SharedHeapTest.searchWhoseOwnFieldDataExceedsTheBudgetGets413` and `fieldDataGets413OnceTheDataHasLeftNoRoomForAMinute`.
