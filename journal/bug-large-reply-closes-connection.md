# A large reply closes its connection

- **Found by:** an independent tester (a model).
- **Symptom:** On idle nodes, 6 of 10 searches of 40 MB got 429, "2 nodes stopped responding". Beside pages of 12 MB, so did a few searches of one hit.
- **Cause:** A full send queue was taken for a peer that had stopped reading. One reply of 32 MB fills it, so the next response, even to a probe, closed the connection and failed all its calls.
- **Fix:** Responses of up to 64 KB have a second queue, and only its overflow closes the connection. A large response to a read that does not fit becomes a 503, which the coordinator retries. On the other lanes a 503 would deny that a write was applied, so the request fails as after a timeout, and its sender repeats it under the same sequence number. Earlier releases know that failure.
- **Test:** `NettyTransportTest.responseThatFillsTheSendQueueDoesNotCloseItsConnection`, `.largeResponseBehindAFullSendQueueLeavesOnlyItsOwnOutcomeUnknown`.
