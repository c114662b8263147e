# A scroll of many indices took one search for each hit

**Found by** an independent tester (a model), in the [fix for exports](bug-elasticdump-export-omits-documents.md). No release had it.

**Symptom.** A scroll of 100 indices took 8 to 10 s in place of 1 s.

**Cause.** An id can have a hit in each index, so `FixedOrderScroll` fetched only `size / indexCount` ids at a time. Unsorted scrolls had begun to use it.

**Fix.** It fetches a page of ids at once, and repeats with fewer only if an unlisted hit may have displaced a listed one.

**Cost.** Where indices share ids, a batch can take two searches.

**Test.** `ScrollPagesIT.pageOfManyIndicesTakesItsHitsInOneSearch`.
