# A search that outlasted the tombstone retention returned an id twice

**Found by.** An independent tester (a model).

**Symptom.** With a retention of 1 s and a link cut for 3 s, an id that was deleted and created again was a hit in two generations.

**Cause.** The fan-out assumed that tombstones outlive every deadline, and nothing enforced that.

**Fix.** `RetentionCheck` restarts a search or a read by id whose replies span the retention, if a slot was read from several snapshots. It covers both waves and replaced results. A search of such an index that always takes longer than the retention now gets 503. Statistics are exempt, since they are approximate and their scans are long. The check uses the coordinator's setting.

**Elsewhere.** Under the same fault, `_count`, an aggregation, a GET and both kinds of scroll see the id once. `ShardMaintenance` now expires tombstones by a timer, so the wall clock has no effect (read, not run).

**Test.** `SearchPhasesTest.searchesAgainIfTombstonesMayHaveExpiredBetweenTwoSnapshots`.
