# A small nested search got 413 once its index had grown

**Found by.** An independent tester (a model).

**Symptom.** With 5.4M variants on a 512 MB heap, a search for 10 hits always got 413.

**Cause.** The first search was charged all that building a segment's shared nested data might allocate, several times the size of the result, and none of it was released.

**Fix.** A build reserves from a separate budget until it ends. The search that ran it is then charged the actual size, after the value is cached. Charging nothing would let searches hold evicted values without limit. Field data over an eighth of the heap, which the cache cannot hold either, still gives 413.

**Test.** `SearchMemoryTest.requestPaysForTheSizeOfFieldDataAndNotForItsBuild`.
