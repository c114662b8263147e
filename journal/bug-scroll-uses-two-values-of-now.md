# An unsorted scroll uses two values of `now`

- **Found by:** an independent tester (a model). It was a regression of the scroll's point in time.
- **Symptom:** With `random_score` and `min_score`, a scroll returned 686 of 997 hits without any write. A range on `now` lost hits after the point in time was replaced.
- **Cause:** The ids were listed at the creation time of the point in time, and fetched at the time of the first page.
- **Fix:** A search that carries its time keeps it in a point in time. Only a client's own point in time supplies one.
- **Test:** `ScrollPagesIT.everySearchOfAScrollHasTheTimeOfItsFirstPage`.
