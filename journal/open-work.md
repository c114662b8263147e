# Open work

What 0.4.0 still needs, most urgent first. [Known issues](../docs/known-issues.md) has the open bugs that have tests.

## Worse than 0.3.0

- A first bulk load is [a quarter slower](cost-of-fixes.md). The warm-up explains most of its CPU, but not its rate: bisect. The main job takes up to 5% more CPU on a small index.
- [Batch writes](admission.md#open) beside searches get too little capacity. Their 16 slots are shared by all indices, and one large document counts as a batch.
- [Some searches of real titles](search-indexes-on-real-titles.md#speed), above all phrases with `collapse`. Only four of the 52 slower shapes were profiled.
- [Cold nodes of 2 cores](restart-warm-up.md#on-an-idle-machine) miss 50 ms after a load or a crash, and in a few windows of a restart. Larger nodes are unmeasured.
- A node once left service with no injected fault, and nothing checks that the others can carry its traffic.

## Lost data, wrong answers and crashes

- A recovery without its import's files once counted no document, and passed nine repeats. A clash of ports is suspected, and not proven.
- Pages can repeat or skip a hit when a shard is emptied (`VersionSwitchTest`). The fix changes checkpoints and exports.
- A stalled alias swap or mapping change still blocks healthy shards.
- Updates that [return their source](bug-update-source.md) hold about 2 MB for each shard outside any limit.
- `ColumnsFile.measureColumns` ignores a delta that widens a column, and so reserves half of its heap. From reading only.
- A `long` that 0.1.0 inferred [truncates](bug-old-inferred-long-truncates.md) until the operator sets `coerce` to false.
- [Percentiles](composite-and-percentiles.md) of skewed dates are hours off, where OpenSearch's are minutes off.
- Unexplained, each seen once: the 503 after a repeated recovery; "The replica of shard-N failed" for three shards in a fault run; a run of `bench node` whose updates all failed.
- [Replica comparison](replica-comparison.md): health does not report a shard that stays `incomplete`, and a minority copy is not kept for inspection.

## The cost of a search

- [On a quiet machine](cooccurrence-index.md#result), 42M listings in two segments take 197 µs against a goal of 170.
- At 150M listings a sub-request falls below 350 µs only after some 600,000 searches, and without updates. With them, a busy machine gave 431 µs on the workers and 547 in all.
- Searches sorted by a column take about half of the time. Then come phrase counts, any-word searches with a rare word, and probes of category and brand filters.
- Allocation matters at 24 cores, and no site has over 5% of it. `-XX:MaxNewSize=2g` saves a tenth of the CPU there, but [cannot be the default](pauses.md#the-young-generation-of-a-large-heap) yet.
- The co-occurrence file adds half to a shard's size. Its cost when the page cache lacks it is unmeasured. See its [untried options](cooccurrence-index.md#untried).
- No change was measured by itself at 150M. Plain Lucene was not run on the same shard.
- A fuzzy text costs 2.9 to 7.7 times a plain one at 20M listings, against a goal of 3 ([options](fuzzy-expansion.md)).
- [Searches by location](geo-points.md#speed) are 2 to 4 times as fast as OpenSearch's at 3M, against a goal of 5 at 20M.
- Numeric scripts run at about 60% of the rate of partial updates, against a goal of 80%.
- Untimed: `composite`, `percentiles`, `date_range` and alias filters.
- `SearchCostModel` was not calibrated again after the new indexes.

## One large node

- `kavra bench node` at 150M has run only on a busy machine, where it served 19,637 sub-requests a second at a p99 of 207 ms. Ten minutes on a quiet one, a large merge under traffic and a whole copy are still to run.
- From 6 to 24 cores, CPU times imply a growth of 3.2, against a goal of 3.4.
- With uncached sources p99 is 32 ms, and 1.2% of searches failed, probably at the read barrier.
- A merge's heap grows with its size, and zeroing a new column delays safepoints. Paged columns would help both.

## Overload and health

- **P4 is missed** beside a [flood of sloppy phrases](fault-testing.md), as in 0.3.0. The cause is unknown.
- [Storefront](storefront.md) p99 jumps from 39 ms at 2,500 requests a second to 569 ms at 3,000, with 2 of 12 cores idle.
- No scenario holds 50 ms in every window. Sale bursts queue for up to 1.7 s, and at ten times its peak a node answers a third of that peak.
- A flood with the shape of cheap searches gets those refused.
- `WriteShedder` remains.
- One key can take all of a node's points in time, and no metric counts them.

## Growth

- `bin/bench-growth` [misses 90%](copies-or-partitions.md#the-corrected-planner): about 55% with two updates a search. At a fixed update rate 89% held for 10 s, and 90% failed for 5 minutes on a contended host. Repeat both halves on a quiet one.
- All copies of a shard run their large merges together. p99 passes 50 ms late in a growth, probably while new copies catch up and warm up.
- `stand-in-local` [balances](growth.md#stand-in-local), but has no latency figure for 0.4.0, with or without `--fault`. Allow 12 minutes a run. `--index-setting index.number_of_replicas=` has not run.

## Upgrades

- **`RollingUpgradeIT` failed once**, on product code on which it had passed: a write through a ready node was not acknowledged. The test did not record the response.
- A roll from 0.3.0 can [delay writes by a second](feature-versions.md#the-roll-as-a-benchmark). No run at half of peak load has reached the finalization.
- Untried: `kavra recover` in a mixed cluster, TLS, the systemd steps, a second JDK, and the console's panel.
- The co-occurrence file has no golden, and format 4 has no fixtures.

## Tests

- A reviewer found two changes of the admission tests weaker: `slowEventLoopOfAColdProcessAdmitsSearches` went with its rule, and `ShapeMixTest` bounds the p99 of ordinary traffic where it allowed no deferral.
- No test forces the race in `SharedBuilds`, starts a small heap with another collector, or fills the disk of a copy that the planner added.
- `CooccurrenceSearchTest` misses `>=` for `>` in `PrefixTierSource.isRankingComplete`.
- `ResidentTerm`, used from 8M documents, is checked only by the benchmark's hash of answers.
- `UnopenedIndexRecoveryTest.restoreThatTheSurvivorLacksFails` depends on timing.
- No `DeliberateBug` proves that `ReplicaComparisonChecker` catches a false difference.
- `DamagedPostingsTest` does not assert that its co-occurrence case reads the damage.
- `NettyTransportTest` no longer covers the shared event loops of nodes under 8 cores.
- `RandomRun` with short tombstone retention, and `SnapshotRun`, always compare copies every second, so their logs are never idle. Draw that interval separately.
- No test follows a divergent copy from finalization to its repair.
- Fuzzy scoring before finalization has no property test.
- Kafka Connect has not run. Searchkick and Shopware have not run since geo fields and `composite` were added.

## Not started

- By-query jobs, `_reindex`, `_tasks` and live reindexing.
- S3 with instance roles, and against a remote service; administrators that are limited to indices; a run on Kubernetes.
- The `script` query, `script_fields`, decay functions in scripts, `icu_transform`, ICU collation and `kuromoji_number`.
- One memory account.
- `kavra bench features` with new values, beside OpenSearch.
- The run on 40 machines.
- Shortening the docs to 120 KB, a newcomer's walk through them, and the soak.
