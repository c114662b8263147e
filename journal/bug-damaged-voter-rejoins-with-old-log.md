# A voter that a recovery omitted rejoined with its old log

**Found by** an independent tester (a model).

**How it showed.** After `kavra recover`, one node lacked 20 of 70 later writes, with green health. The survivor had missed four elections.

**Cause.** The planner added the omitted node again before it had deleted its replica. It installed the new checkpoint under its old log.
The survivor had reused a term of that log, so the old entries seemed to match.

**Fix.** A forced change of voters skips 2^24 terms.

**Remaining.** Without writes, the tester saw such a shard stay at one copy for 60 s. Closing the omitted replicas first was not tried.

**Cost.** Terms are large after a recovery.

**Test.** `RecoveryScenarioTest.shardContinuesFromAVoterThatCannotRepairTheDamagedOne` checks the term.
