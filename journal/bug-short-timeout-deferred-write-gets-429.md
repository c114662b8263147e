# A deferred write with a short timeout got 429

**Found by** an independent tester (a model).

**How it showed.** With `timeout=3s`, 6% of the updates of an id got 429 while another client's bulks probed that id.

**Cause.** A successful probe defers the entry's later writes to its id. A deferred write was sent again only if 3 s of its timeout remained.

**Fix.** The margin is at most half of the request's timeout.

**Cost.** With a timeout under 6 s, a write that is sent again to a slow shard is more likely to get an unknown outcome.

**Test.** `AlternatingProbesScenarioTest.deferredWriteWithAShortTimeoutIsSentAgain`.
