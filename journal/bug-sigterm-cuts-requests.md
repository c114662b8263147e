# SIGTERM closed connections without a response

**Found by** an independent tester (a model).

**How it showed.** A `_delete_by_query` was cut 5.5 s after the signal, half applied.

**Cause.** The node drained for 5 s and then closed every connection.

**Fix.** It drains for 31 s, just over the default timeout. A request that is still running then gets `write_outcome_unknown` if it may have changed something, and otherwise 503.

**Cost.** A stop can take 26 s longer. The wait for the handover and the checkpoints is 22 s instead of 30, so that the sum stays under 60 s.

**Test.** `HttpServerTest.drainAnswersTheRequestsThatOutlastItsTimeout`.
