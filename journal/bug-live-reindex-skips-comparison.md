# A live reindex copied a difference that no comparison had found

**Found by** the project's own records, and confirmed in the simulation.

**Symptom.** One copy of the source had a wrong value. The task read it, swapped the aliases and deleted the source, with the correct copies.

**Cause.** The task reads any copy, and copies are compared only daily.

**Fix.** `SourceComparison` requests a comparison of each source shard, and cancels the task if copies differ. The task waits for one before its first read, since the copy that it reads may be lost later, and for one before the fence, while it follows changes.

| Rejected option | Why |
|---|---|
| Comparing under the fence | A digest of 20M listings takes over 20 s, and writes may wait 8 s. |
| Waiting until no copy is absent | A task could not end while one of three nodes is down. A replaced copy is never compared either. |

**Cost.** Two digests of the source, which a node runs for one shard at a time, and 15 s in each for an absent copy. A new attempt repeats the second.

**Not covered.** A copy that goes wrong between the comparisons has [its own fix](bug-live-reindex-trusts-one-copy.md).

**Tests.** `DisputedReplicaScenarioTest.liveReindexDoesNotSwapInAMinorityThatNoComparisonHasFound` and `liveReindexDoesNotSwapInAMinorityThatIsLostAfterItWasRead`.
