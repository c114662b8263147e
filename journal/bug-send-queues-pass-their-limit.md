# Send queues passed the node's limit

**Found by.** A model's probe of the transport.

**Symptom.** Eight peers stalled one after another. Their queues held 189 MB, with a limit of 96 MiB for the node.

**Cause.** Past the limit, each further queue still got an equal share of it, while the earlier ones kept more. The sum grew with the logarithm of their number.

**Fix.** The share shrinks with the excess, to 0 at 1.5 times the limit. A queue of up to 64 KB still takes a frame of any size.

**Cost.** While many peers stall, a burst to a healthy one is refused, and retried, sooner.

**Test.** `SendBudgetTest.peersThatStallOneAfterAnotherHoldAtMostOneAndAHalfTimesTheLimit`.
