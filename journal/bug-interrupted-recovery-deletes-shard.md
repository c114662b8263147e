# An interrupted recovery deletes a shard that only its map shows as empty

**Found by** [a review of the deletions](deletions.md), and reproduced in the simulation.

**Symptom.** The recovered map had lost a move into an empty shard. The recovery stopped before it had asked the shards, and a node was drained. The shard was deleted with 8 of 20 documents.

**Cause.** `Rebalancer` removed each `DRAINING` shard that had owned nothing in the map for 30 s. A node deletes the replica of a removed shard without a quarantine.

**Fix.** No shard is removed from the recovery of the metadata group until the recovery's end. A controller of 0.3.0 or 0.4.0 lacks that rule, so a recovery of the metadata group gets 409, before it changes anything, while a remaining node runs such a release.

**Rejected.** Keeping the shard by a change of the map. Those releases remove a draining shard unless it has a partition or a move, and they end an added move within a second.

**Cost.** Emptied shards keep their disk space until an interrupted recovery is run again. During an upgrade, the remaining nodes must be upgraded first, which needs no majority and no finalization. None may be rolled back until the recovery has finished.

**Test.** `LastCopyScenarioTest.shardThatIsEmptyOnlyInARecoveredMapOutlivesAnInterruptedRecovery` and `UnfinalizedScenarioTest.recoveryOfTheMetadataGroupWaitsForTheUpgradeOfTheRemainingNodes`.
