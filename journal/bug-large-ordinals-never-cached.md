# Large field data was never cached

**Found by.** An independent tester (a model).

**Symptom.** With 1.7M listings on a 512 MB heap, every collapsed search took 500 ms, and the cache stayed empty.

**Cause.** `CachePool` dropped any value over half of its capacity.

**Fix.** The field data pool admits a value up to its capacity, at the cost of evicting the others. The median of the reproduction is 7 ms. A value over the whole pool, a ninth of the heap, is still built again; avoiding that needs ordinals in the segment files.

**Test.** `SearchCacheTest`.
