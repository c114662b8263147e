# A remote `_reindex` copied only the available shards

**Found by.** An independent tester (a model).

**Symptom.** With an unassigned remote shard, the job reported success after 195 of 300 documents.

**Cause.** OpenSearch counts such a shard neither as failed nor as successful, and only `failed` was read. Nothing compared the documents with `hits.total`.

**Fix.** A page needs as many successful shards as it has in total, and no skipped cluster. A partial first page gets 503; a later one fails the job, since the scroll has advanced. A scroll that ends before its total fails too, unless `GET /` shows a Kavra Search cluster, whose scroll omits deleted documents.

**Cost.** None.

**Test.** `RemoteScrollTest`: `partialPageIsRetryableOnlyBeforeTheScrollHasBegun` and `scrollOfASnapshotMustReturnItsTotal`.

**With `max_docs`.** A job that stops at `max_docs` never compares with the total, so it does not notice a page that was lost behind a 429. That is no wrong answer: the request cannot sort, so any `max_docs` matches are right, and a scroll that ends before them fails the job. `RemoteScrollTest.jobThatLosesAPageCopiesMaxDocsOrFails` shows both.
