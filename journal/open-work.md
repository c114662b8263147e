# Open work

What is left after release 0.5.0, most urgent first. The README's [known issues](../README.md#known-issues) have the open bugs that have tests.

## Lost data and wrong answers

- Leads that no tester has tried, for recoveries: A survivor with a damaged checkpoint is not merged. A late duplicate of a first part can void the merge of a document over 15 MB.
  No test covers a recovery of the metadata group beside a search that skips its confirmation. A second crash inside `LogStore.open` may leave a disk unproven.
- Other leads: `SourceRetention` polls with a message that reads the unapplied log.
  An aggregated `float` field that one index lacks counts as mixed, so a cursor with a float's exact digits is not rounded.
  A composite key with the format `yyyyMMdd` loses the sign of a year of -283 million. [Pipelined bulks](bug-flink-resend-overtaken-by-cut-off-coordinator.md) of a closed connection still apply late.
- Unexplained, each seen once: a recovery that counted no document and the 503 after a repeated recovery ([attempts](recovery-symptoms.md)); one 503 among 640 timed-out searches. A run of `bench node` whose updates all failed had probably lost its leadership, as a later one did; it now repeats them.

## Crashes, stalls and health

- `RollingUpgradeIT` restarts an older follower under an older leader twice, where [resent backlogs](bug-older-leader-resends-backlog.md) can still give a write 429. The test accepts only that failure, which no run has reproduced in it.
- An export stays on its disk while its target lacks space, so nodes that each wait for the other can still [stop a repair](bug-waiting-export-blocks-repair.md#limits). No run has shown that.
- The [backstops](allocation-guard.md#limits) miss small objects in a loop without a poll. [Work that ends nodes](bug-crash-spreads.md#limits) still ends each coordinator that a client tries.
- A hung disk during a reboot of all three voters stops them until it returns. Draining one of six nodes at 65% of the column limit took over four minutes for 9,600 documents.
- Documents of 15 MB on 256 MB need [decoding without copies](bug-small-heaps-refuse-documents.md).
- Indices that share synonyms are each charged for them.
- The receipts of jobs are [bounded](bug-task-receipts-unbounded.md), but in no heap account.
- The copy of a checkpoint ignores running merges.
- `FullClusterGrowthIT` has passed three times. Its estimate of twice the size for an imported partition is not measured.

## Costs and gaps of the release

- **Scored searches cost [11 to 34% more CPU](cost-of-fixes.md#release-050),** and at 18,000 a second the main job mostly misses 50 ms, with [all cores busy](admission.md#larger-nodes-and-several-shards). [Replies that carry the counts](statistics-of-the-documents.md) would save a round and change no score. The capacity estimate is still that of 0.4.0.
- Never shown: a snapshot on NFS with default caching. [Different time zone data](bug-time-zone-data-differs.md) was not run on two JDKs.
- Most [long runs](fault-testing.md#release-050) precede the last four fixes.
- Untried by testers: the limits on tasks and uploads that end nodes, overload in a cluster of mixed releases, and Kafka Connect under faults. Spring Data did not finish six saves within 60 s through a cut-off node, for an unknown reason.
- `StaleMapIT` has no API keys, and its node is cut off from all others.
- Weaker tests: Only `CountTableTest` covers an overflowing statistics version. Many new tests of the planner, the replica comparison and client requests were never run without their fixes.

## Slower since 0.3.0

- **The main job has a lower peak.** It [held 22,000 searches a second](cost-of-fixes.md) in none of three runs, and 0.3.0 in two. CPU differs by at most 4% on a quiet host, and the cause is unknown.
- A first bulk load of 2M listings is [20 to 29% slower](cost-of-fixes.md), because the synthetic warm-up takes 45 s of CPU on each node. Without it, nodes are cold after a load.
- [Batch writes](admission.md#open) beside searches get too little capacity.
- [Some searches of real titles](search-indexes-on-real-titles.md#speed), above all phrases with `collapse`. Only four of the 52 slower shapes were profiled.
- [Cold nodes of 2 cores](restart-warm-up.md#on-an-idle-machine) miss 50 ms after a load or a crash, and in a few windows of a restart. Larger nodes are unmeasured.

## The cost of a search

- [On a quiet machine](cooccurrence-index.md#result), 42M listings in two segments take 197 µs against a goal of 170.
- At 150M listings a sub-request falls below 350 µs only after some 600,000 searches, and without updates. With them, a busy machine gave 431 µs on the workers and 547 in all.
- Searches sorted by a column take about half of the time. Then come phrase counts, any-word searches with a rare word, and probes of category and brand filters.
- Allocation matters at 24 cores, and no site has over 5% of it.
- Each coordinator now keeps to one replica of a shard, and the first wave has one shard. What the lost cache affinity and the weaker threshold cost on large shards is unmeasured.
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
- Untried: 2% scans on a large shard, and a flood of single documents of up to 1 MB, which are ordinary writes.
- `WriteShedder` remains.

## Growth

- `bin/bench-growth` [misses 90%](copies-or-partitions.md#the-corrected-planner): about 55% with two updates a search. At a fixed update rate 89% held for 10 s, and 90% failed for 5 minutes on a contended host. A search took 908 µs there against 660 before, so a regression is not excluded. Repeat both halves on a quiet one.
- All copies of a shard run their large merges together. p99 passes 50 ms late in a growth, probably while new copies catch up and warm up.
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

## Not started

- S3 with instance roles, and against a remote service; administrators that are limited to indices; a run on Kubernetes.
- The `script` query, `script_fields`, decay functions in scripts, `icu_transform`, ICU collation and `kuromoji_number`.
- Shortening the docs from 140 to 120 KB, analysing the samples of a soak, and the gain of adding to [40 machines](forty-machines.md).
