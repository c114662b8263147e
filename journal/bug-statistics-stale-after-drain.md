# Term statistics stayed stale after moves emptied a shard

**Found by.** An independent tester (a model).

**Symptom.** After a load and a drain, scores were those of the first 10 documents, and the ranking was reversed.

**Cause.** Each shard counts its text changes, and a search summed the counts of the shards that it read. An emptied shard's count vanished. Those of shards in a move were ignored, and growth was capped by the count.

**Fix.** A version counts as changed throughout if one of its shards is no longer read, or if the node has seen any shard of the index lose its last partition. Shards in a move count, and so does the document count alone. Counts for each partition would be exact, but need new stored and logged state. The cost is one build of the statistics for each emptied shard.

**Elsewhere.** On two nodes, scores follow changes to a shard that is importing, and the growth of a 60,000-document index whose shard is then emptied.

**Test.** `CorpusSummaryTest.movesHideNoChange` and `VersionSwitchTest.versionIsReplacedIfAShardWasFilledAndEmptiedBetweenTwoSearches`.
