# A small nested search got 413 once its index had grown

**Found by.** An independent tester (a model).

**Symptom.** With 5.4M variants on a 512 MB heap, a search for 10 hits always got 413.

**Cause.** The first search was charged all that building a segment's shared nested data might allocate, several times the size of the result, and none of it was released.

**Fix.** A build reserves from a separate budget of 3/8 of the heap. Charging the result to the search still gave 413 past an eighth of the heap, and charging nothing would let searches hold evicted values without limit. So the result stays reserved in the budget of builds until the search ends. A build that alone exceeds that budget gets a 413 that asks for a larger heap.

**Test.** `SearchMemoryTest.requestPaysForTheSizeOfFieldDataAndNotForItsBuild` and `searchBuildsFieldDataThatExceedsTheLimitOfARequest`.
