# A large page or aggregation on an idle cluster gets 200, 413 or 429

- **Found by:** independent testers (models).
- **Symptom:**
  - A page that can never fit got 429, "retry later", and so did aggregations near the limit, at every retry.
  - With heaps of 512 MB, a page of 55 MB got a final 413 in 3 of 42 requests, and in 6 of 6 if the sending replica was paused.
  - 60,000 terms with six metrics no longer fitted a heap of 384 MB, since [replies were reserved](bug-all-accounts-exhaust-heap.md).
  - An abandoned reply refused large searches for 26 s.
- **Cause:**
  - One read has several accounts on a node: its own, one for each local sub-request, and one for each arriving reply. Together they reached the node's limit before any reached that of a request.
  - A local reply was in two of those accounts, and a hedge added a second copy of a remote one.
  - A decoded metric had its own format and sum of squares, and two copies of an enum's constants were garbage.
  - Only the transport's timeout ended a reply that had begun to arrive.
- **Fix:**
  - The accounts of a read form a group on each node. A refusal is a 413 if the group needs over 11/16 of the budget, of which large requests may fill 12/16.
  - A local sub-request gives up the reservation of its reply.
  - A read that gets 413 after a hedge runs once more, without early hedges. If that is hedged too and its group does not fit, it gets 429.
  - Decoded metrics share those objects.
  - Abandoning a reply cancels it, and the transport frees its chunks.
- **Failed attempts:** An account for each arriving reply turned the wrong 413 into a lasting 429. Their sum gave 413 only without a hedge, and lacked the local sub-requests.
- **Cost:** An oversized read that was hedged runs twice.
- **Test:** `LargePageIT`, `ReplyReservationTest`, `ReadResourcesTest.duplicateReplyOfAHedgeIsNeverTheCauseOfA413`, `PartialAggregationTest`, `NettyTransportTest.skipsALargeResponseThatIsCancelledWhileItArrives`.

Six idle nodes of 384 MB, 60,000 terms with `size` 10 and 5,000, and three coordinators:

| Metrics | Before | After |
|---|---|---|
| 5 | 200 three times, 429 three times | 200 |
| 6 | 429 | 200 |
| 7 | 429 | 413 |
