# Open work

What is left for release 0.6.0, most urgent first. The [known issues](../docs/known-issues.md) have the open bugs that have tests.

## The main job

[The run at full size](full-size-with-frames.md#what-stands-in-the-way) has the measurements: 49,740 searches a second at a p99 of 223 ms, against 150,000 at 50.

1. **Fewer, larger frames.** Every node sends a frame to every shard in each tick, which the network cannot carry. Pass searches to a few coordinators, measure that by itself, and take the barrier's round trip off the search's path.
   Writes have the same p99, and their messages were counted but not cut.
2. **A copy under traffic is slow, and a change of leader starts it again.** That kept the spare from helping the weakest shard, and it blocks the growth to 160 machines. The downloader needs a lease on every voter's log.
3. **The query and the fetch cost 112 µs, against 75.** Ranking by score is the largest part. Complete co-occurrence files would save 15 to 20%, and need more page cache. [Prefetching across leaves](flat-executor.md) has failed twice.
4. **The rest of a sub-request costs 66 µs, against 25.** Follow-ups are not batched, replies were not made smaller, and pages with highlights always fetch.
5. **31% of the cores are idle at the peak,** behind the weakest shard. With a zone down, scans keep running while simple searches are refused.
6. **Growth fails searches.** [Batched moves](batched-moves.md) end in under a minute, but up to 5.8% of the searches fail, and 3 to 3.9 times the moved bytes are written, against 2. Profile the cutover; move targets are cold. There is no split yet.
   Searches waited up to 19 s for statistics during moves of a large shard, before the batches.
7. **The bulk load** is limited by each shard's serial term stage, and its tail by slow followers. It writes 2.8 times its files, against 2.5. One node kept a merge's inputs for three minutes, for an unknown reason.
8. A cold cluster answers after 51 s, against 30. Three nodes serve about 8 times OpenSearch's rate, against 20. Small, busy indices guess their statistics wrongly in 6% of the searches. Facets and long descriptions are not on the flat path.
9. **Twelve nodes miss 20,000 searches a second,** and are no faster than cc21adfb. In runs that alternated with [those of fb8eeda8](../docs/reference/performance.md#the-main-job), cc21adfb had a p99 of 87, 56 and 48 ms at 15,000, and answered 18,725 and 19,634 of 20,000; its third run timed out.

Not run: `bin/record-main-job`; the scenarios of slow machines, failures and overload on 12 real nodes, which were only simulated; a load on 12 nodes that is large enough to compare; `bench node` at 38M and above;
scans and indexing lag on one large shard; a move of 10 GB; and a day of updates at full size.

## Real listings and vectors

- [Updates in place](updates-in-place.md#measurements): a variant's stock costs 5.7 to 7.7 times a price, against 5. A first or cleared sale price was last measured on an idle machine at 5.2.
  A wide listing takes [just under 200 bytes](stored-columns.md#measurements) of heap at 200,000 listings, without the cache. Pages reached 4.4 and 9.8 times OpenSearch's rate in two single runs, against 10; repeat them on an idle machine.
  The first facet after a merge was timed at 3M listings, and not at 38M. No independent tester has tried the stored columns.
- [Vector search](vector-search.md#not-done) meets its recall and misses its speed. Through HTTP it reaches 11 times the rate of OpenSearch, but one shard is only 1 to 5 times as fast as Lucene, and the main job loses 13% against 10%.
- No independent tester has tried these, the forward index file, sorted leads, credit, batched moves or the turns of large merges.

## Not started for 0.6.0

- Ranking models, and the explanation of a missing listing.
- The growth from 40 to 160 machines.
- The fixtures of format 6, and moving `details/` into the manual.
- Files of over 600 lines that may have two jobs: `LeafShardEngine`, `OperationApplier`, `GroupReplica`, `ControllerClient`, `MutableColumn`, `HttpConnection`, `Segment`, `MoveDriver` and `ReadScope`.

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
- `FullClusterGrowthIT` has passed three times. Its estimate of twice the size for an imported partition is not measured.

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

- `bin/bench-growth` [misses 90%](copies-or-partitions.md#the-corrected-planner): about 55% with two updates a search. At a fixed update rate 89% held for 10 s, and 90% failed for 5 minutes on a contended host. A search took 908 µs there against 660 before, so a regression is not excluded. Repeat both halves on a quiet one.
- p99 passes 50 ms late in a growth, probably while new copies catch up and warm up.
- `stand-in-local` [balances](growth.md#stand-in-local), but has no latency figure for 0.4.0, with or without `--fault`. Allow 12 minutes a run. `--index-setting index.number_of_replicas=` has not run.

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
