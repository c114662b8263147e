# A node that withheld its vote was ready

**Found by** the project's own records.

**Symptom.** With one of three nodes down, a rebooted node answered `/_ready` with 200 although no shard served.

**Cause.** Without a controller, a node counted every reachable voter towards a majority, itself included.

**Fix.** It does not count itself for a shard with a voter whose answer it awaits.

From feature version 5 on, it also answers the pings of its peers with false, and they do not count it for a shard with a silent voter.

**Test.** `RollbackScenarioTest.rebootedVoterIsNotReadyWhileItWithholdsItsVote`.
