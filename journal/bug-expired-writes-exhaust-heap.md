# Writes that had reached their timeout exhausted the heap

**Found by.** A developer (a model), with a load aimed at [all limits at once](memory-limits.md#all-limits-at-once).

**Symptom.** Six clients sent bulks of 1 MB with `timeout=200ms` to 24 shards that were busy with large updates. The 256 MB node exited within 20 s. Its heap dump had 78 MB of pending writes and their batches, whose limit is 8 MB.

**Cause.** A request stops counting against the coordinator's limit at its timeout. But the callback of each sent batch kept the whole request, and the leader kept the batch. The leader's limit was 32 MB for each shard, and did not cover batches that a busy writer thread had not yet taken.

**Fix.** A callback holds only the batch's number, and a batch drops its expired groups. `WriteQueueMemory` counts every batch from its arrival to its reply, within an eighth of the heap for the node. A shard may hold only as much as is still free, so a blocked one leaves room for the others.

The cost: below a heap of 512 MB, one shard's queue answers 429 before 32 MB.

**Test.** `WriteQueueScenarioTest.batchesOfExpiredRequestsStopAtTheLimitOfTheNode` and `coordinatorDropsARequestThatExpiresWhileItsBatchIsQueued`.
