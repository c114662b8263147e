# Performance of the first release

The figures of release 0.1.0 (a4a4688), with an easier generator than today's. `baseline` is commit 7f0c9ce.

Kavra Search against OpenSearch 3.5, on three nodes with 12 cores in all and 2M listings in three
copies. [benchmark.md](../docs/reference/benchmark.md) defines the workloads and what a sustained rate is.

## Results

A figure is the median of its runs, and a ratio divides it by OpenSearch's best run. A *step* lasts 5 to
10 s, and a *sustained* rate holds for 120 s. The letters name the [method](#method) and the build: only in A
did the two systems alternate. OpenSearch shared its machine with a second benchmark, which favours Kavra Search in A, B and E.

| Measure | Target | Kavra Search | OpenSearch, best | Ratio | Verdict |
|---|---|---|---|---|---|
| Main job, searches/s, sustained | 13 times | 22,400 in two runs, the only rate tried (E) | 1,720 | 13.0 | Reached with **no margin**, and not in alternating runs |
| The same, three periods of 120 s in a row | | 22,500 held, missed, held (16c100e, one cluster on a shared machine). The miss had a p99 of 61 ms and 941 answers of 429. | | | |
| The same, alternating | 13 times | 15,877 (A). The runs tried nothing above 17,641 after the first. | 1,720 | 9.2 or more | **Not shown** |
| Main job, step | 13 times | 24,000 (C) | 2,012 | 11.9 | **Missed** |
| The same at 20M listings, sustained | 8 times | 8,094 in one run of three (B) | No rate within 50 ms; about 720 by CPU | 11 by CPU | Met in one run |
| The same at 200k listings, sustained | 8 times | 32,000, the only rate tried (D) | 3,500 for a step | 9.1 | Met in one run |
| Every search text distinct, step | 8 times | 26,992 (C); 22,761 (D) | 1,897 | 14; 12 | Met |
| Result pages with facets, step | 3 times | 4,427 (D) | No rate within 50 ms; about 850 by CPU | 5.2 by CPU | Met in one run |
| Expensive searches alone, step | 2 times | 600 (D) | 50 | 12 | Met in one run |
| Main job with the [cache](#caches) off, step | None | 21,121 (D) | 2,012, with its caches | 10.5 | |
| Updates alone, a second | 13 times | 140,000, at a p99 of 52 to 101 ms (C) | About 21,000 | Under 6.7 | **Missed** |
| Price and stock updates alone, a second | 500,000 | 500,000, at a p99 of 24 to 49 ms (C) | Not run | | Met |
| Single-document updates alone, a second | 5 times | 45,000 for 60 s, the only rate tried (C) | 9,600 for one step | 4.7 | **Not shown** |
| Bulk load, listings/s | 2 times | 55,693 (A and E); 48,584 (C) | 27,579 | 2.0; 1.8 | Met on an idle machine, with no margin |
| [Shard-side CPU a search](../docs/internals/search.md), 7.8M listings | 200 µs, then 66 | 308 to 533 µs | | | **Missed** |
| Heap a listing replica | 100 B | 71 B at 7.8M listings; 85 to 162 B at 2M | | | Met at 7.8M, **missed** at 2M |
| [Memory over 30 minutes](isolation-runs.md#memory-over-30-minutes) | Flat | The heap's floor rose 7%, and under 1% in the last 10 minutes | | | Met, on one node |
| Disk when the load ends, GB | OpenSearch's | 8.2 (A); 71 to 74 at 20M (B) | 8.5 to 11.1, and 7.4 with document replication; 64 at 20M | | **Missed** against its smallest, and at 20M |
| Disk after the main job, GB | OpenSearch's | 9.4 (A); 11.6 and 12.3 (E); 9 to 17 under updates alone (C) | 10.5 to 13.4, after far fewer updates | | About equal |
| [Each feature's latency](../docs/reference/compatibility.md) | None slower | | | | **Missed** for health and `terms` on numbers |

OpenSearch may return stale results in these runs, and its write latency is not limited: p99 was about
0.9 s in the main job, and the median was seconds with updates alone. With `refresh=wait_for` it
reached 1,620 searches a second for a step, and a write took 2.5 s at the median. Kavra Search must keep writes
within a p99 of 50 ms, and show each to the next search. "By CPU" is the rate at which OpenSearch would
fill its 12 cores, which favours it.

### Latency against load

The main job in D, 8 s at each rate, on a contended host. It held 20,000 a second there, and missed at 24,000.

![Latency of the main job from 4,000 to 28,000 searches a second](../docs/images/latency-against-load.svg)

## Method

All machines are 32-core AMD EPYC virtual machines on shared hosts, whose speed varies by up to half. The load
generator has 4 cores of its own, and each node an 8 GB heap. Every answer check that ran passed.

| | Build | Machine and runs |
|---|---|---|
| A | be4f0a4, which lacks three later changes, to the pacing of low-priority threads and to sparse columns | Three runs with new seeds and the naive model, alternating with OpenSearch. Kavra Search had the machine alone, and its generator 8 cores. |
| B | 6a7e03c | Idle, with one copy in a memory file system. One load and three restarts, without the naive model. |
| C | 1f5592d and 16c100e | Tests and other benchmarks used the other 16 cores and the disk. Three runs, without the naive model except after single-document updates. The steps share one loaded index. |
| D | be4f0a4 | One run, beside OpenSearch on the other 16 cores, without the naive model. |
| E | ffe51a9 | Idle. Two runs with new seeds and the naive model, at a rate chosen as 13 times OpenSearch's. Search p99 was 18 and 20 ms, and write p99 26 and 29. |
| OpenSearch | One shard and segment replication; three shards for bulk load and updates alone | After 180 s of warm-up, mostly beside a second benchmark. One run of each variant but the main job. |

| Runs | Kavra Search | OpenSearch |
|---|---|---|
| Main job, sustained | None down to 17,641, on a contended host / 15,877 at a p99 of 6 ms / 17,641 at 8 ms. Earlier builds missed 22,000 to 27,000 on an idle machine. | 1,665 / 1,602 / 1,720, the only rate tried / 1,630. Every rate from 1,780 up missed. |
| Main job, step | 24,000 / 26,992 / 18,974. The tag `baseline`, alternating with them: 9,000 / 9,545 / 8,002. | 2,012 |
| Distinct texts | 18,974 / 26,992 / 30,358, each after the main job, on a warmer JVM | One run |
| 20M listings | Best steps 7,197 / 10,858 / 8,094. Over 120 s: missed 7,197 at 67 s, missed 9,772 at 52 s, held 8,094. | p99 was 70 to 105 ms from 25 to 550 a second, at 16 to 17 ms of CPU. Other shard counts were not tried. |
| 200k listings | One run, at a p99 of 31 ms and a write p99 of 49 | Best steps 3,500 and 3,000. No rate down to 2,430 was sustained. |
| Updates and bulk load | Load in A: 48,910 / 57,657 / 57,975, and in E 55,693 / 55,211. The rest: [journal/storage-speed.md](storage-speed.md#results) | Updates: 18,000 keeps up, at 540 to 600 µs each. Bulk load with one shard: 14,161 to 19,390. |

[journal/baseline.md](baseline.md) compares the first working version, and lists whom each shortcut favours.

```sh
cores='--cores 0-11 --load-cores 12-15'
bin/kavra bench small $cores --heap 8g                          # the main job, confirmed for 120 s
bin/kavra bench small $cores --opensearch-home DIRECTORY
bin/kavra bench small $cores --heap 8g --listings 20000000
bin/kavra bench small $cores --heap 8g --variant distinct --start-rate 24000 --step-seconds 5 --seconds 0
bin/kavra bench small $cores --heap 8g --variant price-stock-alone --rate 500000
bin/kavra bench small $cores --rate 4000,8000,12000,16000,20000,24000,28000 --seconds 8
```

## Where the CPU goes

A search with its two updates takes 400 to 450 µs of CPU on all nodes together, and 5,000 to 5,800 µs on
OpenSearch. The shares are from 10 s of the main job at 22,000 searches a second and 446 µs, on a shared machine.

| Work | Share |
|---|---|
| Query | 39% |
| Fetch | 12% |
| HTTP system calls | 9% |
| Parsing, coordination, scheduling and rendering | 18% |
| Applying writes | 9% |
| Transport and read barriers | 6% |
| Flushes and merges | 4% |
| The log, garbage collection and compilation | 3% |

### Roofline

Both paths are bound by cache misses and system calls, not arithmetic. The floors are estimates.

| One search, from the profile above | Floor, µs | Measured, µs | What sets the floor |
|---|---|---|---|
| [HTTP system calls](http-layer.md) | 12 | 41 | `recv`, `epoll_wait`, and `writev` of 22 KB, without wake-ups |
| [Read barrier](read-barrier.md), without its transport | Not derived | 6 | |
| Parse and compile | Not derived | 10 | |
| [Terms, postings, filters and count](query-execution.md#roofline) | 45 | 174 | About 8,000 cache lines at 5.5 ns |
| [Fetch](source-store.md) | 10 | 52 | Copying 22 sources from memory |
| Rendering | Not derived | 22 | |

| One update, [measured alone](../docs/internals/storage.md) | Floor, µs | Measured, µs | What sets the floor |
|---|---|---|---|
| [A bulk item's HTTP and JSON](http-layer.md) | 0.2 | 0.5 | 240 bytes and five objects |
| The same as a request of its own | 8 | 13 | Three system calls |
| [A price, on each replica](storage-speed.md#roofline) | 0.3 | 0.7 | 12 random accesses |
| A title or a new listing, on each replica | 10 | 20 | 360 random accesses |
| Its flush and merges, on each replica | Not derived | 28 | |

## Caches

A node has [one cache](../docs/internals/search.md), of about 35 MB in the main job. No response is cached. Rankings hit
for 32% of texts and leaves in the main job, and for none with distinct texts. Phrases, patterns and field
data hit for 43%. With `-Dkavra.search.cache_bytes=0` a search takes 256 to 292 µs on its shard, against about 200.

## The misses

| Miss | Cause |
|---|---|
| Main job | Twelve cores saturate near 28,000 a second. Below that, a large merge or new term statistics can raise p99 for 5 to 35 s, with some 429s. See [journal/sustained-rate.md](sustained-rate.md). |
| Updates alone | An update takes 30 to 42 µs on three replicas, half of it to index a whole listing again when its title changes. 13 times needs 8.5 to 12 cores before bursts. |
| 7.8M listings | About half of a query is probes that miss the processor's cache. [capacity.md](capacity-of-first-release.md) has the consequences. |
| Heap at 2M listings | The write buffer and the cache do not shrink with the index. Without them it is 67 to 91 B. |
| Disk | A load ends with a merge in flight, which needs space for its output. Postings are stored for speed, at 394 B a listing. |

Other pages measure [expensive searches, a write backlog and overload](../docs/internals/admission.md),
[moves](../docs/internals/partitions.md) and [many nodes](capacity-of-first-release.md).
