# Open work

What is left for release 0.6.0, most urgent first. The [known issues](../docs/known-issues.md) have the open bugs that have tests.

## The main job

[The runs on 160 machines](growth-to-160-machines.md) have the measurements. 13 shards of 12 copies serve the full rate on 500M listings. 52 shards peak at 127,000 searches a second on a tenth of the full size, with a p99 of 77 ms at 50,000.
The full size itself last ran [before forwarding](full-size-with-frames.md). No further message or file should be added to feature version 6.

1. **The weakest shard leaves 29 to 39% of the cores idle.** Group a new index by speeds that were measured under load, and never give a weak shard a spare that loses CPU time.
2. **The query and the fetch take 85 to 102 µs at 38M listings,** on a busy machine, against 75. The rest of a sub-request takes about 50, against 25. [Prebuilt leads](prebuilt-leads.md) has the next options.
3. **Writes are slower than searches at 300,000 a second.** Compare `shard.write_aggregation=never` with `auto` on real machines: the aggregators' ticks take most of a batch's 38 ms.
4. **An overload has a p99 of 319 to 639 ms,** against 100, which may be [worse than the first design](credit.md#twelve-real-nodes). A step up in the rate is refused for 5 s. Nodes at half speed give 129 ms, and `cluster_restart.py` fails.
5. **A stolen load generator spoils the clients' p99.** Check each generator's stolen time before a run, keep spare ones, and report latency by generator and from the nodes' histograms.
6. **Searches still notice [moves](cutover-under-traffic.md):** up to 1.5% get 429, a fence takes 49 to 492 ms, and a doubling writes about three times the moved bytes, against two. Growth by copies refused 18 searches, and its p99 was 96 ms.
   Copies that share chunks go at their slowest member's speed.
7. Twelve nodes miss 20,000 searches a second, and three serve about 8 times OpenSearch's rate, against 20. Neither has improved. Searches with aggregations are not forwarded.
8. Facets take 1.0 and long descriptions 0.7 of 0.5.0's CPU, against 0.5. A load writes 2.8 times its files, against 2.5, and a feed in bulks of 2,000 misses 50 ms.

Not run: `bin/record-main-job`; `stand-in-local`; killed and emptied nodes, a spare and moving slowness on 12 real nodes; a load on 12 nodes that is large enough to compare; `bench node` above 38M or on many cores;
scans and indexing lag on one large shard; a day of updates at 38M; a zone's loss with scans on separate machines since credit became a rate; and the wait of 19 s for statistics during large moves.
`FaultToleranceIT#keepsEveryPromiseWithVectors` had a correct history, but missed its wait for green on two cores, and needs a run on enough cores.

[Several fault tests are weaker](test-review.md). No test fails without the abort of a move whose source gains a zone. With that abort disabled, seed 26 of `TightClusterRun` passed a column limit, for an unknown reason.

A possible bug, from reading: file threads start on demand and inherit their creator's priority, so one that a background thread starts would sync logs at nice 10.

## Real listings and vectors

- [Updates in place](updates-in-place.md#measurements): a variant's stock costs 5.7 to 7.7 times a price, against 5. A first or cleared sale price was last measured on an idle machine at 5.2.
  A wide listing takes [just under 200 bytes](stored-columns.md#measurements) of heap at 200,000 listings, without the cache. Pages reached 4.4 and 9.8 times OpenSearch's rate in two single runs, against 10; repeat them on an idle machine.
  The first facet after a merge was timed at 3M listings, and not at 38M. No independent tester has tried the stored columns.
- [Vector search](vector-search.md#not-done) meets its recall and misses its speed. Through HTTP it reaches 11 times the rate of OpenSearch, but one shard is only 1 to 5 times as fast as Lucene, and the main job loses 13% against 10%.
- [Ranking models](ranking-models.md) add 3.6 to 6.8 ms of CPU to a search on a busy machine, against 3. Snapshots do not hold the models.
- Independent testers have tried `knn`, updates in place, the forward index, sorted leads, batched moves and capacity balancing, without network cuts, power losses or damaged files.
  None has tried forwarding, write aggregators, the barrier's new rounds, the log leases, credit as a rate, the new cutover, prebuilt leads, `N.values` and `N.elements`, hybrid search, ranking models or the limits of a key.
  Forwarding has no test with a scoped API key.

## Left for the release of 0.6.0

- The fixtures of format 6. They need a trained vector field, a search pipeline, a ranking model, a nested field and a sparse numeric one.
- The final run at full size, the upgrade of a loaded cluster, the long tests, the power losses and the independent check of the promises.
- `recovery-cases.md`, most of `differences.md` and the tables of disk faults were moved into the manual without a check against the code. The capacity page still plans shards of 150M with the CPU time of an earlier release.
- Files of over 620 lines that may have two jobs: `ReadScope`, `LeafShardEngine`, `ControllerClient`, `GroupReplica`, `HttpConnection`, `Segment`, `CoordinatedSearch`.

## Lost data and wrong answers

- A live reindex forgets the versions of earlier deletes, so it makes a versioned import refuse earlier exports. A remote scroll that advances behind a 502 fails its job.

- Leads that no tester has tried, for recoveries: A survivor with a damaged checkpoint is not merged. A late duplicate of a first part can void the merge of a document over 15 MB.
  No test covers a recovery of the metadata group beside a search that skips its confirmation. A second crash inside `LogStore.open` may leave a disk unproven.
- Other leads: `SourceRetention` polls with a message that reads the unapplied log.
  An aggregated `float` field that one index lacks counts as mixed, so a cursor with a float's exact digits is not rounded.
  A composite key with the format `yyyyMMdd` loses the sign of a year of -283 million. [Pipelined bulks](bug-flink-resend-overtaken-by-cut-off-coordinator.md) of a closed connection still apply late.
- Unexplained, each seen once: a recovery that counted no document and the 503 after a repeated recovery ([attempts](recovery-symptoms.md)); one 503 among 640 timed-out searches. A run of `bench node` whose updates all failed had probably lost its leadership, as a later one did; it now repeats them.

## Crashes, stalls and health

- Data that 0.4.0 or an earlier release last ran serves only once each voter has started, or after `kavra recover`. Service with a minority down [cannot be made safe](one-rolling-release.md#a-minority-that-is-down-at-the-first-start).
- `bin/test --long FaultToleranceIT -Dfaults.seed=60601 -Dfaults.count=60` missed its progress limit of two minutes once, at a load average of 230 on 32 cores, with no violation in its history.
  A killed node did not answer for 90 s during the same overload. Neither is explained.
- `RollbackScenarioTest` and `TightClusterTest` each failed on one seed in early builds of the new write path, for an unknown reason. They later passed 31 and 20 seeds.
  The fix of piled-up apply tasks, and the handover by a lagging leader, have no test.
- Testers have not tried co-occurrence parts on a full disk, the eviction of live counts, or the flat executor's yielding and memory reservation.
- One `FaultToleranceIT` run with four nodes on two cores had a correct history, but its health alternated between green and yellow for two minutes after a drain. The cause is unknown.
- Rings remain for data that does not fit the complete groups. Without one, a shard that the index requires keeps its partitions while its repair fails.
- An export stays on its disk while its target lacks space, so nodes that each wait for the other can still [stop a repair](bug-waiting-export-blocks-repair.md#limits). No run has shown that.
- The [backstops](allocation-guard.md#limits) miss small objects in a loop without a poll. [Work that ends nodes](bug-crash-spreads.md#limits) still ends each coordinator that a client tries.
- A hung disk during a reboot of all three voters stops them until it returns. Draining one of six nodes at 65% of the column limit took over four minutes for 9,600 documents.
- Documents of 15 MB on 256 MB need [decoding without copies](bug-small-heaps-refuse-documents.md).
- Indices that share synonyms are each charged for them.
- The receipts of jobs are [bounded](bug-task-receipts-unbounded.md), but in no heap account.
- The copy of a checkpoint ignores running merges.
- `FullClusterGrowthIT` has passed once since [two fixes](growth-at-the-column-limit.md#a-new-replica-replays-the-former-size). A new replica should copy a checkpoint rather than replay a short log. The estimate of twice the size for an imported partition is not measured.

## Gaps of release 0.5.0

- Never shown: a snapshot on NFS with default caching. [Different time zone data](bug-time-zone-data-differs.md) was not run on two JDKs.
- Most [long runs](fault-testing.md#release-050) precede the last four fixes.
- Untried by testers: the limits on tasks and uploads that end nodes, overload in a cluster of mixed releases, and Kafka Connect under faults. Spring Data did not finish six saves within 60 s through a cut-off node, for an unknown reason.
- `StaleMapIT` has no API keys, and its node is cut off from all others.
- Weaker tests: `FrameTest` skips its check for open snapshots after a crash. Many new tests of the planner, the replica comparison and client requests were never run without their fixes.

## Slower since 0.3.0

- **The main job has a lower peak.** It [held 22,000 searches a second](cost-of-fixes.md) in none of three runs, and 0.3.0 in two. CPU differs by at most 4% on a quiet host, and the cause is unknown.
- [Batch writes](admission.md#open) beside searches get too little capacity.
- [Some searches of real titles](search-indexes-on-real-titles.md#speed), above all phrases with `collapse`. Only four of the 52 slower shapes were profiled.
- [Cold nodes of 2 cores](restart-warm-up.md#on-an-idle-machine) miss 50 ms after a load or a crash, and in a few windows of a restart. Larger nodes are unmeasured.

## The cost of a search in the general executor

- [On a quiet machine](cooccurrence-index.md#result), 42M listings in two segments take 197 µs against a goal of 170.
- At 150M listings a sub-request falls below 350 µs only after some 600,000 searches, and without updates. With them, a busy machine gave 431 µs on the workers and 547 in all.
- Searches sorted by a column take about half of the time. Then come phrase counts, any-word searches with a rare word, and probes of category and brand filters.
- Allocation matters at 24 cores, and no site has over 5% of it.
- The co-occurrence files add half to a shard's size, and long fields have none. A day of updates on a small disk ran only in a small test. See the [untried options](cooccurrence-budget.md#untried).
- No change was measured by itself at 150M. Plain Lucene was not run on the same shard.
- A fuzzy text costs 2.9 to 7.7 times a plain one at 20M listings, against a goal of 3 ([options](fuzzy-expansion.md)).
- [Some features](feature-benchmark.md) are not twice as fast as in OpenSearch. Searches by location miss five times, and 50 numeric ids took 738 µs on a busy machine, against 500.
- The p99 of the main job beside a [job](jobs.md) is unmeasured on a quiet machine. A live reindex followed only 2,000 changes a second, since one node runs one batch at a time.
- Numeric scripts run at about 60% of the rate of partial updates, against a goal of 80%.
- `SearchCostModel` was not calibrated again after the new indexes.

## One large node

- `kavra bench node` at 150M has run only on a busy machine, where it served 19,637 sub-requests a second at a p99 of 207 ms. Ten minutes on a quiet one, a large merge under traffic and a whole copy are still to run.
- From 6 to 24 cores, CPU times imply a growth of 3.2, against a goal of 3.4.
- With uncached sources p99 is 32 ms, and 1.2% of searches failed, probably at the read barrier.
- A merge's heap grows with its size, and zeroing a new column delays safepoints. Paged columns would help both.

## Overload and health

- **P4 is missed** [at ten times the peak, just beyond the peak of several shards and while indexing catches up](admission.md#the-released-code). Those runs shared their host with builds and tests, and need a repeat on an idle one.
- The growth needs another run after [the fix of its counting rounds](bug-cutover-stalls-counting-round.md).
- The [storefront](storefront.md) was not compared with OpenSearch again after its searches began to use idle cores.
- A sale's bursts, at 120% of the peak, refuse 2 to 13% of one node's searches. A flood of a costly shape still runs its counting rounds before it is refused.
- Untried: a flood of single documents of up to 1 MB, which are ordinary writes.
- `WriteShedder` remains.

## Growth

- p99 passes 50 ms late in a growth, probably while new copies catch up and warm up.
- `stand-in-local` [balances](growth.md#stand-in-local), but has no latency figure for 0.4.0, with or without `--fault`. Allow 12 minutes a run.

## Upgrades

- A roll from 0.3.0 can [delay writes by a second](feature-versions.md#the-roll-as-a-benchmark). The scenario takes 1,150 s, and has reached the finalization only on overloaded cores, so its latency is unmeasured.
- Untried: the systemd steps, a second JDK, and the console's panel.

## Tests

- [Seven tests are weaker](test-review.md) than in 0.3.0.
- Not run since the last changes to their code: the last four mutations of `DeliberateBugTest`, and the [power losses](power-loss.md).
- `RandomRequestsIT -Drule=ranking_search` fails on two documented differences.
- Untried: S3 over HTTPS or across a partition, and remote reindexing with TLS.
- ICU and Kuromoji were not compared with OpenSearch. No split with search replicas ran under faults on real processes.
- No test fills the disk of a copy that the planner added.
- Searchkick and Shopware have not run since geo fields and `composite` were added.

## Other missing features

- S3 with instance roles, and against a remote service; administrators that are limited to indices; a run on Kubernetes.
- The `script` query, `script_fields`, decay functions in scripts, `icu_transform`, ICU collation and `kuromoji_number`.
- Shortening the docs from 140 to 120 KB, analysing the samples of a soak, and the gain of adding to [40 machines](forty-machines.md).
