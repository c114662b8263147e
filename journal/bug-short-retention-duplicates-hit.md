# A search that outlasted the tombstone retention returned an id twice

**Found by.** An independent tester (a model).

**Symptom.** With a retention of 1 s and a link cut for 3 s, an id that was deleted and created again was a hit in two generations.

**Cause.** The fan-out assumed that tombstones outlive every deadline, and nothing enforced that.

**Fix.** `RetentionCheck` restarts a search or a read by id whose replies span the retention, if a slot was read from several snapshots. It covers both waves and replaced results. A search of such an index that always takes longer than the retention now gets 503. Statistics are exempt, since they are approximate and their scans are long. The check uses the coordinator's setting.

**Test.** `SearchPhasesTest.searchesAgainIfTombstonesMayHaveExpiredBetweenTwoSnapshots`.
