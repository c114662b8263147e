# A large page on an idle cluster gets 200, 413 or 429

- **Found by:** an independent tester (a model).
- **Symptom:** With heaps of 512 MB, a page of 55 MB got a final 413 in 3 of 42 requests. A page that can never fit got 429, "retry later".
- **Cause:** The 413 was a regression of [reserved replies](bug-all-accounts-exhaust-heap.md). Its size matches one node's reply counted twice, as after a hedge. The 429 arises when the coordinator's and the local shard's accounts reach the node's limit before either reaches that of a request.
- **Also:** A second tester got the 413 in 6 of 6 searches by pausing the replica that was sending.
- **Fix:** An arriving reply has an account of its own. The 429 is open, since no account knows the others of its request.
- **Test:** `ReplyReservationTest`.
