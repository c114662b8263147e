# A live reindex copied a replica that differed only between its comparisons

**Found by** the project's own records, and confirmed in the simulation.

**Symptom.** A copy of the source went wrong after the first comparison, and was down during the second. The destination kept its wrong value, or missed an update, and the source was deleted.

**Cause.** Each read went to one replica.

**Fix.** `SourceReader` reads each document, each round of changes and the final count from two replicas (`DistinctReplicas`). No message changes.

| Read | If the answers differ |
|---|---|
| Documents | They are read again after a barrier. A third distinct answer proves a concurrent write, which a later round copies. The same two answers in three passes go to a third replica, or cancel the task without one. |
| Changes | The task takes the ids of both, and the lower positions. |
| The count under the fence | The task is cancelled. |

The ids of a page still come from one replica. If that omits a document, the counts differ and the task fails.

Rejected: repeating a read until two replicas agree, which need not end for a document that changes every millisecond; and digests of batches, which need a new message and so would wait for the finalization.

**Limits.** Two replicas with the same wrong document outvote a correct one, as in a comparison of three.

**Cost.** Twice the reads of the source, whose effect on the duration is unmeasured. A round has at most 10,000 changes instead of 20,000. The task's node must reach two replicas of each shard.

**Tests.** `DisputedReplicaScenarioTest`: `liveReindexDoesNotSwapInACopyThatDiffersOnlyBetweenItsComparisons`, `liveReindexCopiesNoDifferenceOfOneCopy` and `liveReindexIsCancelledIfItsTwoRunningCopiesDisagree`; `LiveReindexScenarioTest.documentThatChangesBetweenAllReadsIsCopied`.

With three replicas, the older test of a round's barrier then passed without that barrier, as an independent reviewer (a model) found. `writeThatOnlyAMinorityHasAppliedIsCopied` uses five, and fails without it.
