# A large page on an idle cluster gets 200, 413 or 429

- **Found by:** an independent tester (a model).
- **Symptom:** With heaps of 512 MB, a page of 55 MB got a final 413 in 3 of 42 requests. A page that can never fit got 429, "retry later".
- **Cause:** The 413 was a regression of [reserved replies](bug-all-accounts-exhaust-heap.md). Its size matches one node's reply counted twice, as after a hedge. The 429 arises when the coordinator's and the local shard's accounts reach the node's limit before either reaches that of a request.
- **Also:** A second tester got the 413 in 6 of 6 searches by pausing the replica that was sending.
- **Fix:** An arriving reply has an account of its own. If the node refuses it, and the replies of a read without a hedge exceed the limit of a request together, the error is 413. The first version lacked that, and a tester got 429 for aggregations at every retry.
- **Open:** The account of a local sub-request is not in that sum, and a long aggregation is usually hedged, so the tester's aggregations still get 429. An abandoned reply that has begun to arrive stays reserved until its transport timeout, which refused large searches for 26 s in one run.
- **Cost:** Since replies are reserved while they are decoded, an aggregation of 60,000 terms with six metrics no longer fits a heap of 384 MB. One with five does.
- **Test:** `ReplyReservationTest`.
