# A node that withheld its vote was ready

**Found by** the project's own records.

**Symptom.** With one of three nodes down, a rebooted node answered `/_ready` with 200 although no shard served.

**Cause.** Without a controller, a node counted every reachable voter towards a majority, itself included.

**Fix.** It does not count itself for a shard with a voter whose answer it awaits.

**Not covered.** Its peers still count it, because a ping does not carry the abstention. They answer 200.

**Test.** `RollbackScenarioTest.rebootedVoterIsNotReadyWhileItWithholdsItsVote`.
