# A recovery ignores a restarted search replica that the map does not list as serving

**Found by** a developer (a model), by reading the code. Only the simulation has shown it.

**How it showed.** A new search replica caught up, and restarted before the map listed it as serving. Every voter was lost.
`kavra recover` abandoned the shard beside that complete copy.

**Cause.** Without a listed survivor, `GroupRecovery.awaitPosition` accepts only a replica whose vote file shows that it was admitted. A joiner stores that
when it catches up. A search replica never does, so after a restart it cannot be told from a partial copy.

**State.** Open, and no fix was tried. A fix needs a stored mark other than the admission, which would let the replica vote.

**Test.** `InterruptedRecoveryTest.restartedSearchReplicaSurvivesBeforeTheMapListsItAsServing` is expected to fail.
