# A reindex of large documents made no progress

**Found by** an independent tester (a model).

**Symptom.** On idle nodes of 512 MB with two shards, a `_reindex` of documents of 100 KB copied nothing, and failed with 429 after 10 minutes.

**Cause.** A job halves a batch only after a 413, and its page [got 429 instead](bug-oversized-search-gets-429.md).

**Fix.** That of the 429; the job is unchanged. The tester's script had stalled in five runs of five, and then passed three of three without a retry.

**Test.** `LargePageIT` covers the 413. No test runs this job.
