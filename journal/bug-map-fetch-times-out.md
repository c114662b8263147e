# A map fetch that took over a second was discarded and repeated

**Found by.** An independent tester (a model).

**How it showed.** A node on a 100 Mbit/s link, which the controller could not reach, lacked two updates of several
megabytes. Its searches got 503 for as long as the cut lasted.

**Cause.** Each refresh asked up to six nodes for the same bytes, with a timeout of 1 s.

**Fix.** A fetch carries at most 64 KB. Otherwise it reports only the version, and the node downloads the updates from
one peer at a time, in the lane for bulk data. The timeout doubles from 2 s after each failure.

**Cost.** One more round trip for a large update or a whole map.

**Test.** `ControllerRequestScenarioTest.largeUpdateIsDownloadedOnceAndAppliedAfterTheFetchTimeout`.
