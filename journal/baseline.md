# The baseline, and the comparison with OpenSearch

## Problem

A speed-up needs two fixed references: OpenSearch, and our own first working version. The tag
`baseline` (7f0c9ce) is the first commit that ran the main job on three replicas with every answer
check passing, and passed the test on real product data. It replicates with Ratis.

The development machine could not rank versions: at a load average of 40 to 130, one build varied by
40% between runs. So these figures come from a separate, otherwise idle 32-core AMD EPYC virtual
machine: 3 nodes on 12 cores, the generator on 4, 8 GB heaps, three runs with new seeds. Every answer
check that ran passed. [docs/reference/performance.md](../docs/reference/performance.md) has the current figures.

## Results

2M listings. OpenSearch 3.5 has one shard.

| | OpenSearch, document replication | OpenSearch, segment replication | `baseline` | 60112a7 |
|---|---|---|---|---|
| Main job, searches/s | 1,341 / 1,193 / 1,265 | 1,931 / 1,717 / 1,821 | 11,517 / 9,893 / 10,860 | 19,917 / 25,193 / 19,917 |
| Median over OpenSearch's best | | | 5.6 | 10.3 |
| CPU a search with its updates, µs | | 4,700 to 5,600 | 865 to 889 | 395 to 502 |
| Of which shard-side search | | | 483 to 499 | 205 to 225 |
| Bulk load, listings/s | 15,701 / 14,722 / 14,316 | 15,190 / 14,132 / 14,226 | 29,344 / 25,563 / 27,910 | 35,511 / 41,446 / 39,907 |
| Disk, GB | 7.4 to 8.1 after the load | 7.95 to 10.3 | 12.9 to 13.4 after the load, 11.4 to 12.8 later | 12.7 to 15.0 after the load |
| Main job at 200k listings | | a miss at 3,500 / 3,500 / 3,500 | | 15,908 / 26,992 / 22,631 |
| Method | 8 s steps | 8 s steps | 30 s confirmation, naive model | 6 s steps |

The host was contended in the first and third 2M runs of 60112a7, and in OpenSearch's first 200k run.

Between the two commits, shard-side CPU fell by about 275 µs and the rest by about 150. The 70 commits
were not timed one by one on this machine. What each change gave in its own benchmark is in:

| Change | Entry |
|---|---|
| Value index for sorts, cached rankings, cheaper write buffer reads | [query-execution.md](query-execution.md), [sorting.md](sorting.md), [search-caches.md](search-caches.md) |
| A built-in Raft log instead of Ratis; entries 5 ms apart | [replication-library.md](replication-library.md), [write-batching.md](write-batching.md) |
| Analysis on a second thread, large file writes, flushes before merges | [storage-speed.md](storage-speed.md) |
| Bulk lines scanned as bytes, sized response buffers | [http-layer.md](http-layer.md) |

## The main job for 120 s

Commit d0c03a8 alternated with OpenSearch three times, with nothing else on the machine.

| Run | Best 5 s step | At 22,494 | At 20,244 | At 18,220 |
|---|---|---|---|---|
| 1 | 22,494 | Missed after 6 s | Write p99 52 ms over 120 s | Held: p99 39 ms, write p99 42 ms |
| 2 | 22,494 | Missed after 40 s | Missed after 48 s, with 130 answers of 429 | Missed after 48 s |
| 3 | 22,494 | Missed after 16 s | Missed after 81 s | Missed after 38 s; then one 429 at 16,398 |

Short steps overstate the sustained rate by a fifth or more. CPU an operation rose from 426 to 462 µs
in the steps to 499 to 550 µs in the last long runs. The suspects are more segments, merges that
empty the cache, and checkpoints; none was profiled. Each confirmation also followed an overload directly.
The time limit ended every run before the naive model, and two before a sustained rate was found.

OpenSearch held 2,000 for 7 s and missed 2,249. Its other two runs timed out: we had counted on
`--reuse` to skip their load, but an interrupted command saves no state to reuse.

## Wrong guesses

- **The budget.** We planned 450 µs for a search and two updates: 190 for query and fetch, and 260 for
  the rest. `baseline` took about 490 and 385, so no single fix could close the gap.
- **That 450 µs would give 26,000 searches a second on 12 cores.** That assumes cores which are fully
  busy at a p99 of 50 ms. `baseline` stopped at about 9.5 busy cores (10,860 a second at 875 µs).
- **That the ratio would stay above 8 with a tenth of the data.** OpenSearch nearly doubles at 200k
  listings, and our median rises by 14%, so the ratio falls to 6.5. We did not profile that size.
- **That no more disk than OpenSearch meant no more bytes a listing.** A settled replica has 1,040
  against OpenSearch's 1,080, and yet the cluster uses nearly twice as much when a load ends. On the
  development machine a later build fell from 16.2 GB to 6.3 GB within about a minute.

The choice of OpenSearch's settings decides the verdict. Segment replication gives it 44% more on the
main job, and three shards nearly double its bulk load. Against its default, document replication with
one shard, the ratios would be 14.9 and 2.5, and both targets would look met.

The development machine would have misled too: OpenSearch passed only 800 searches a second there
([benchmark-design.md](benchmark-design.md)).

## Compromises in the method

[docs/reference/benchmark.md](../docs/reference/benchmark.md#method) asks for 10 s steps, a 120 s confirmation and
alternating runs. These runs took less time than that, in these ways:

| Compromise | Favours |
|---|---|
| OpenSearch had its 180 s warm-up, but 8 s steps and no confirmation. | OpenSearch |
| 60112a7 had 6 s steps and no confirmation, and `baseline` a 30 s one. A short step can fall between merges. | 60112a7, over both |
| A second benchmark ran on the other 16 cores and shared memory and disk, except beside `baseline`. | `baseline` |
| `baseline` alternated with OpenSearch at 2M listings, and 60112a7 with OpenSearch at 200k. The two commits did not alternate with each other. | Unknown |
| OpenSearch's distinct searches and result pages ran only with document replication. | Kavra Search |
| Its distinct searches ran after its main job, on a warmer JVM, which may be why they were faster. | OpenSearch |
| Its three-shard bulk load ran once, on the development machine. Its heap size was not tuned. | Kavra Search |
| Its write latency is waived (p99 0.6 to 1.3 s in the main job), and its searches may be stale. | OpenSearch |

Neither system ran with 20M listings in those runs.

## Both systems for 120 s

The same kind of machine, 8 GB heaps, a new corpus for each run, and only 120 s runs, 10% lower after a
miss. Kavra Search ran alone, with 8 generator cores, and passed the naive model each time. OpenSearch
had a second benchmark on the other 16 cores, which favours Kavra Search. The rows are in time order.

| System | Held, searches/s | Missed | Search p99, ms | CPU, µs |
|---|---|---|---|---|
| OpenSearch | 1,630 | 2,012 after 72 s; 1,811 after 23 s | 47 | 5,820 |
| OpenSearch | 1,665 | 1,850 after 16 s | 45 | 5,400 |
| be4f0a4, contended host | None | 24,200; 21,780; 19,602; 17,641 after 114 s | 55 | 528 |
| OpenSearch, contended host | 1,602 | 1,780 after 65 s | 47 | 5,470 |
| be4f0a4 | 15,877 | Nothing higher tried | 6 | 484 |
| OpenSearch | 1,720 | Nothing higher tried | 41 | 4,991 |
| be4f0a4 | 17,641 | Nothing higher tried | 8 | 467 |
| ffe51a9 | 22,400 | Nothing higher tried | 18 | 425 |
| ffe51a9 | 22,400 | Nothing higher tried | 20 | 438 |

22,400 was chosen as 13 times 1,720. That ratio has no margin: neither system's limit was bracketed,
and the last two runs did not alternate with OpenSearch. Against its best 10 s step, 2,012, it is 11.1.

Earlier commits missed on a few 5 s windows: 6789eb5 had a p99 of 92 ms at 22,000 a second, and
6a7e03c 101 ms at 24,000 and 338 ms at 27,000. Most bad windows had flush or merge work, which led to
pacing merges. With the first pacer (4a9b4a5, beside another benchmark), 120 s of overload doubled the
disk use, and the next run answered only 17,300 searches a second. We suspected starved merges, and gave
them a minimum share; that overload was not repeated on this machine.

## Other sizes and variants

Single runs beside another benchmark, on be4f0a4, with 6 to 12 s steps, unless stated.

| | OpenSearch | Kavra Search |
|---|---|---|
| Distinct texts | 1,897 | 22,761 |
| Result pages | No rate: p99 55 to 79 ms; 14 ms of CPU | 4,427; 2.3 ms of CPU |
| Expensive alone | 50, at a median of 1.2 s | 600 at a median of 36 ms; 800 at 397 ms |
| Cache off | Not run | 21,121 |
| `refresh=wait_for` | 1,620, with a write median of 2.5 s | |
| 200k listings | 3,000 for a step; 2,430 missed within 120 s | 32,000 for 120 s |
| 20M listings, one copy on tmpfs | No rate: p99 70 to 105 ms; 16 to 17 ms of CPU | 6a7e03c, alone, about 1 ms of CPU. Steps of 7,197 / 10,858 / 8,094. Only the third run held a rate for 120 s, 8,094; the others missed 7,197 and 9,772. |
| Three shards | Loads 27,579 a second. Keeps up with 18,000 updates; passed a step at 28,800 with a median of 5.6 s. 9,600 single-document updates. | |

### What failed in the method

- **Deriving a run's start rate from the run before.** The host withheld 366 s of CPU from the first
  run of be4f0a4, and the next two, which only search downward, started far below their limit.
- **Loading 20M listings into OpenSearch with replicas.** They had 3.7M listings when the primary
  had 20M and 36.8 GB, and the cluster did not restart. The default copy limit of 40 MB/s and a
  full disk are the likely causes. Loading without replicas and adding them afterwards works.

## Against `baseline`, alternately

Commit 16c100e and `baseline` took turns on 16 cores, each with its own load generator and one loaded index, with 30 s of warm-up and 5 s steps. Tests and a 20M load used the other 16 cores.

| | Run 1 | Run 2 | Run 3 | CPU a search, µs |
|---|---|---|---|---|
| 16c100e | 24,000 | 26,992 | 18,974 | 374 to 454 |
| `baseline` | 9,000 | 9,545 | 8,002 | 920 to 1,010 |

The ratio of the medians is 2.7. The third search of `baseline` was interrupted after one miss at 8,486.
