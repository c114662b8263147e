# Pipelined writes were cancelled, and `_stats` broke the Java client

**Found by** an independent tester (a model).

**How it showed.** Of 20 pipelined writes followed by a close, one was applied. `indices().stats()` failed on a missing property. `_delete_by_query` answered 403 after it had deleted, and refused `requests_per_second=-1.0`.

**Cause.** `HttpConnection` dropped requests that had not started. `_stats` lacked `reserved_in_bytes`. `_delete_by_query` passed on the status of a failed batch, and compared the text of its parameter.

**Fix.** Complete writes run in order after a disconnect. `_stats` has the property. `_delete_by_query` no longer answers 403 after a deletion, and parses the number.

**Cost.** None.

**Test.** `HttpServerTest.disconnectCancelsNoPipelinedWrite`, `JavaClientIT`, and `QueryDeletionTest`.
