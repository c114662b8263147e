# Large field data was never cached

**Found by.** An independent tester (a model).

**Symptom.** With 1.7M listings on a 512 MB heap, every collapsed search took 500 ms, and the cache stayed empty.

**Cause.** `CachePool` dropped any value over half of its capacity.

**Fix.** Admitting a value up to its pool's capacity gave a median of 7 ms, but only moved the threshold to a ninth of the heap. Built values now have a region of their own, from which patterns and terms cannot evict them. It takes the space of the other entries first, and then free heap, up to a third of the heap.

Soft references were rejected: the checks of a full heap would count them as live, and refuse writes. Field data that does not fit the heap is still built again; avoiding that needs ordinals in the segment files.

**Test.** `SearchCacheTest`.
