# A cut-off coordinator applied a bulk that its client had resent

**Found by** an independent tester (a model).

**Symptom.** One of three nodes was cut off for 45 s during an ordered feed from Flink. After the job had ended, 1,000 of 3,000 documents returned to an older price.

**Cause.** The client sends `timeout=1m`, but closes its connection after 30 s and resends to another node. The first coordinator kept trying for the whole minute.

**Fix.** Once its client has disconnected, a request expires when no write of its chunk has finished for 2 s, or 25 s after its start (`PendingBulk.isExpired`). Every waiting write then ends as at a deadline. No message changed.

**Failed attempts.** The first version ended every such request 2 s after its start. Another tester (a model) showed that a healthy cluster then dropped up to two thirds of a large bulk, and that a pipelined request kept its timeout.
A third tester (a model) pipelined 30 writes, which stalled in turn until the cut ended. A 5xx now drops the rest; a bulk answers 200, so pipelined bulks still wait in turn.
Two callers asked whether a request expires within a margin of up to 3 s. They then refused the writes of a disconnected client on a healthy cluster, so they now use the deadline.

**Cost.** A client that disconnects without waiting for its response no longer has a stalled request completed.

**Limits.** The guarantees still allow a write without a response to apply late. A paused node reads the request only when it resumes, and an attempt that was already sent can arrive late.
A batch that also holds the writes of a connected client is still repeated whole.

**Test.** `DisconnectedWriteScenarioTest`, whose six cases with a cut failed without the fix, and two cases of `HttpServerTest`.
