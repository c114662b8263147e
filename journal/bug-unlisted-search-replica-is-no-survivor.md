# A recovery ignored a restarted search replica that the map did not list as serving

**Found by** a developer (a model), by reading the code. Only the simulation has shown it.

**How it showed.** A new search replica caught up, and restarted before the map listed it as serving. Every voter was lost.
`kavra recover` abandoned the shard beside that complete copy.

**Cause.** Without a listed survivor, `GroupRecovery.awaitPosition` accepted only a replica whose vote file showed that it was admitted. A joiner stores that
when it catches up. A search replica never does, so after a restart it could not be told from a partial copy.

**Fix.** The vote file has a second flag, `hasCaughtUp`, which gives no vote. A search replica sets it once its log is durable up to the first commit index
that it heard of.

**Cost.** One more byte in the vote file, and one fsync for each new search replica.

**Test.** `InterruptedRecoveryTest.restartedSearchReplicaSurvivesBeforeTheMapListsItAsServing`.
