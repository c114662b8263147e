# An interrupted recovery deletes a shard that only its map shows as empty

**Found by** [a review of the deletions](deletions.md), and reproduced in the simulation.

**Symptom.** The recovered map had lost a move into an empty shard. The recovery stopped before it had asked the shards, and a node was drained. The shard was deleted with 8 of 20 documents.

**Cause.** `Rebalancer` removed each `DRAINING` shard that had owned nothing in the map for 30 s. A node deletes the replica of a removed shard without a quarantine.

**Fix.** No shard is removed from the recovery of the metadata group until the recovery's end.

**Cost.** Emptied shards keep their disk space until an interrupted recovery is run again. A controller of 0.4.0 still removes them.

**Test.** `LastCopyScenarioTest.shardThatIsEmptyOnlyInARecoveredMapOutlivesAnInterruptedRecovery`.
