# A returning node deletes the last copy of a shard

**Found by** [a review of the deletions](deletions.md), and reproduced in the simulation.

**Symptom.** A node was lost and replaced. Its shard then lost all voters. The node returned, and deleted its outdated copy, which was the only one left.

**Cause.** That the map did not list a replica counted as proof that others had its data. The same held for a former member in `quarantine/`.

**Fix.** `ReplicaSuccession` reads the shard's voters in the map. While none is reachable, the replica stays closed. Once a recovery has abandoned the shard, it goes to `quarantined-replicas/`. A former member with such a replica is kept, and examined again at the next start.

**Limits.** A voter counts while the map shows it as reachable, so also in the first seconds of its failure, and with a damaged replica before a recovery. No recovery uses the kept copy.

**Cost.** Disk space, until a voter returns, the index is deleted, or the operator deletes the quarantined copy.

**Test.** `LastCopyScenarioTest`: `replacedCopyIsKeptUntilAVoterReturns`, `replacedCopyOfAnAbandonedShardIsQuarantined` and `formerMemberWithTheLastCopyStaysInTheQuarantine`.
