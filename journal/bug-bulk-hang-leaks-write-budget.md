# A bulk with a new field and a malformed date never ended

**Found by.** An independent tester (a model).

**How it showed.** The bulk got no response, and kept its share of the pending bytes. After 18 retries of 1.5 MB,
every write on the node got 429.

**Cause.** `SchemaResolver` scanned the documents outside any `try`. An unexpected exception from the date parser
ended the executor's task, and with it the only reference to the writes.

**Fix.** Each round of `SchemaResolver` is a stage of a future, whose failure ends the writes that have not been sent.
An exception in the scan of one document fails only that document. Every wait for the controller ends at the request's
timeout.

**Not chosen.** A timer for the whole bulk: it cannot tell sent writes from unsent ones, and `ShardChannel` already
ends the sent ones. A [later one](bug-coordinator-exception-hangs-bulk.md) reports an unknown outcome for both.

**Cost.** None.

**Test.** `MalformedInputScenarioTest.randomRequestsAreAnsweredAndValidItemsSucceed`.
