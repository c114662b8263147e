# Stored rows were counted as rejected

**Found by** an independent tester (a model).

**How it showed.** After an outage of 36 s the importer reported 4,000 rejected rows, all of which were stored.

**Cause.** `write_outcome_unknown` was handled like a 400.

**Fix.** A row with an id is sent again. A row without one, a row in a request without a response, and a later row whose id has an unconfirmed write are counted as unknown,
which gives exit status 1. The summary waits for every sender.

**Cost.** The importer keeps the unconfirmed rows in memory.

**Test.** `ImportFailureTest`.
