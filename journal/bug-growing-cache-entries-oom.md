# Cached results of the growing chunk kept their first size

**Found by.** An independent tester (a model).

**Symptom.** Fuzzy searches that were repeated after a load exhausted a 512 MB heap, while the cache reported 4.7 MB.

**Cause.** `GrowingValue` was charged twice its first value, and then took values of any size.

**Fix.** A value that outgrows the charge is inserted as a new entry, which costs one insertion for each doubling. The key of a phrase now counts its terms too.

**Test.** `SearchMemoryTest.cacheIsChargedForAValueThatGrowsWithItsChunk`.
