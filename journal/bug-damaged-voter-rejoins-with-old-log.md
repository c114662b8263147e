# A voter that a recovery omitted rejoined with its old log

**Found by** an independent tester (a model).

**How it showed.** After `kavra recover`, one node lacked 20 of 70 later writes, with green health. The survivor had missed four elections.

**Cause.** The planner added the omitted node again before it had deleted its replica. It installed the new checkpoint under its old log.
The survivor had reused a term of that log, so the old entries seemed to match.

**Fix.** A forced change of voters skips a random number of terms between 2^24 and 2^25. With a fixed number, two recoveries from different
survivors used the same terms.

Without writes, such a shard then stayed at one copy for 60 s, because the old log required a later checkpoint than the survivor had. The recovery
now also closes the omitted replicas, so that they are deleted before their nodes join again.

**Cost.** Terms are large after a recovery.

**Test.** `ForcedVoterChangeTest` shows the lost and the revived writes, and `OmittedVoterScenarioTest` the second copy.
