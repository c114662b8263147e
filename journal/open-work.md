# Open work

What 0.4.0 still needs, most urgent first. [Known issues](../docs/known-issues.md) has the open bugs that have tests.

## Lost data and wrong answers

- A recovered move target can lose numeric updates beyond an entry's budget (`ReplayedImportTest`).
- Pages can still repeat or skip a hit in five cases of changing statistics (`VersionSwitchTest`).
- Five cases of inferred types remain (`InferenceContextTest`, `WideningIT`, `DynamicUpdateIT`), and a `scaled_float` histogram bound.
- A `long` that 0.1.0 inferred [truncates](bug-old-inferred-long-truncates.md) until the operator sets `coerce` to false.
- A stalled alias swap or mapping change still blocks healthy shards.
- The 503 after a repeated recovery was not reproduced.
- [Replica comparison](replica-comparison.md) was timed on 20M listings with cached sources, and not on 40M. It reads sources in document order,
  which is random on disk. Health does not report a shard whose comparisons stay `incomplete`. A minority copy is deleted, and not kept for inspection.

## The cost of a search

- [On a quiet machine](cooccurrence-index.md#result), 42M listings in two segments take 197 µs against a goal of 170, and `kavra bench small` takes 3% more CPU than in 0.3.0.
- [Slower than 0.3.0](search-indexes-on-real-titles.md#speed) on real titles: 52 of 344 shapes, none profiled. One suspect is `CountingPass`, which
  now counts from a list or a subset first. The ranking then reads the matches again, where 0.3.0 ranked them while it counted.
- At 150M listings a sub-request falls below 350 µs only after some 600,000 searches. No such run filled its cache.
- Searches sorted by a column take about half of the time: those with a range on that column, those for any word, and the building of prefixes.
  Then come phrase counts, any-word searches with a rare word, and probes of category and brand filters.
- The co-occurrence file adds half to a shard's size. Its cost when the page cache lacks it is unmeasured. See its [untried options](cooccurrence-index.md#untried).
- A merge underestimates the heap of the co-occurrence encoder (`CooccurrenceEncoderTest`), and reserves none for `ForwardIndex`.
- Some idle replicas of 560,000 documents had no co-occurrence file after a minute. Perhaps no segment had 500,000, and no merge was due.
- No change was measured by itself at 150M. Plain Lucene was not run on the same shard.
- A fuzzy text costs 2.9 to 7.7 times a plain one at 20M listings, against a goal of 3 ([options](fuzzy-expansion.md)).
- `SearchCostModel` was not calibrated again after the new indexes.

## One large node

- 150M listings were measured only on a [busy machine](node-benchmark.md#150m-listings). Ten minutes at 50,000, a large merge under traffic and a whole copy are still to run.
- Zeroing a new column [delays safepoints](pauses.md#safepoints-in-merges), and a merge's heap grows with its size. Columns in pages would help both.
- With evicted sources p99 is 32 ms at 50,000, and some searches fail on their shard. The writer still waits for reads that outlast the commit.
- Growth from 6 to 24 cores is about 3.2 times, against a goal of 3.4.
- `kavra bench small` has not been compared with OpenSearch again. The figures of the README and of `performance.md` are from 0.2.0.

## Growth

- `bin/bench-growth` [missed by far](copies-or-partitions.md#the-first-measurement-missed-by-far), and was not repeated after the cost model was corrected.
- A split takes copies from the old groups before their partitions have moved. Warm-up searches count as load.
- 160 and 320 real processes have not run with this planner.

## Upgrades

- Latency during a roll at half of peak load is unmeasured.
- Ratis is still a back end. Its removal needs a migration before `ShardStateMachine.open`, and a restart of the whole cluster. Ratis counts indexes
  from 0, its `joining` marker must become a vote that is not admitted, and `RatisIds.toEntry` flattens joint configurations. Keep the checks of `RatisDirectory.recoverLog`.
- Finalization does not yet checkpoint and truncate old entries.
- Untried: `kavra recover` in a mixed cluster, TLS, the systemd steps, a second JDK, a rollback that races finalization, and the console's panel.
- From reading only: a bucket order by an aggregation whose own name ends in `.value` or `.doc_count` parses before finalization, though 0.3.0 refuses it.
- Goldens pin only the headers of engine files. Log segments, session tables, the handshake and the co-occurrence file have none, and format 4 has no fixtures.

## Tests

- `CooccurrenceSearchTest` misses `>=` for `>` in `PrefixTierSource.isRankingComplete`.
- `ResidentTerm`, used from 8M documents, is checked only by the benchmark's hash of answers.
- `UnopenedIndexRecoveryTest.restoreThatTheSurvivorLacksFails` depends on timing.
- No `DeliberateBug` proves that `ReplicaComparisonChecker` catches a false difference.
- A log segment with a newer header has no test.
- `DamagedPostingsTest` does not assert that its co-occurrence case reads the damage.
- `NettyTransportTest` no longer covers the shared event loops of nodes under 8 cores.
- `RandomRun` with short tombstone retention, and `SnapshotRun`, always compare copies every second, so their logs are never idle. Draw that interval separately.
- No test follows a divergent copy from finalization to its repair.
- Fuzzy scoring before finalization has no property test.

## Not started

- The `storefront` benchmark, cheaper facets and deep pages, and `kavra bench features` beside OpenSearch.
- Three round trips for a search, and the run on 40 machines.
- One model for admission, slow nodes and batch writes, and one memory account.
- Update scripts, by-query jobs, live reindexing and the connectors' requests.
- Geo fields, S3 repositories, further ranking functions, facets and analyzers.
- The guide and its test, an index of the journal, and a README of 3 KB.
- Splitting `GroupReplica`, `ShardStateMachine` and the packages `scheduler`, `server/http` and `replication/group`, and renaming
  `BulkInbox`, `LogOutline`, `RefusalShortcut` and `HeapHolders`.
