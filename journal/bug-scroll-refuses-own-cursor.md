# A scroll refused its own cursor

**Found by** an independent tester (a model).

**How it showed.** A scroll sorted by `_id` and a field that is a keyword in one index and a date in another got 400 after 12 of 20 hits.

**Cause.** The cursor held every sort value of the last hit, and the other index could not parse the keyword's.

**Fix.** The values after the id are 0. The next page excludes that id, so they decide nothing.

**Cost.** None.

**Test.** `ScrollPagesIT.scrollContinuesIfALaterSortKeyHasSeveralTypes`.
