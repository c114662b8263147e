# A scroll with a short `timeout` made no progress while a node was paused

**Found by.** An independent tester (a model).

**How it showed.** With `"timeout": "3s"`, page 2 got 429 in 29 of 29 attempts over 93 s. Release 0.4.0 returned it at once.

**Cause.** The page lists its ids from a point in time on the paused node. The timeout expired before that node counted as unavailable,
and the scroll kept its point in time after every 429.

**Fix.** After a timeout, the page reads the current state, and the scroll replaces its point in time.

**Cost.** That page can take twice its `timeout`.

**Test.** `SearchSequenceTest.scrollContinuesWithoutAPointInTimeThatTimesOut`.
