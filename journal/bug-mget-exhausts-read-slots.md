# An `_mget` of many indices made other searches get 429

**Found by.** An independent tester (a model).

**Symptom.** Four clients that each named 10,000 missing indices used up the node's 16,384 reads.

**Cause.** Each name started a read, which kept its slot while it asked the controller for the latest map.

**Fix.** A request confirms the map once, starts no read for an unknown name, and reads at most 64 indices at a time.

**Test.** `ReadResourcesTest.unknownIndicesOfOneRequestShareOneConfirmationOfTheMap`.
