# A map update during a redirect reordered a bulk's items for one id

**Found by.** An independent tester (a model).

**How it showed.** Of 3,000 acknowledged items for one id, an earlier one won. The coordinator had a stale map, which
was refreshed while it handled the redirects of a sealed partition.

**Cause.** `WriteRouter` read the map once for each redirected write. Earlier items went through the former owner, and
later ones overtook them on the direct route.

**Fix.** The router reads the map once for each group.

**Cost.** None.

**Test.** `BulkOrderScenarioTest.itemsKeepTheirOrderWheneverAnotherThreadReplacesTheMap` replaces the map after each
of the first 20 reads.
