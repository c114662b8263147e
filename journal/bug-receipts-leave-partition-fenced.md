# The receipts of tasks left a moving partition fenced

**Found by** the project's own records.

**Symptom.** Five throttled tasks had each written 7,000 ids of 500 bytes to one partition. Its move never ended, and its writes got 503.

**Cause.** `Activate` carries the receipts, and exceeded the 16 MiB of a log entry. Tasks release receipts only by writing, which the fence prevented.

**Fix.** The source aborts such a move, which lifts the fence.

**Not chosen.** Sending the receipts in parts, which needs a new log entry for a state that ends with the tasks' next checkpoints.

**Cost.** The partition moves only once its receipts fit.

**Test.** `LargeReceiptsScenarioTest`.
