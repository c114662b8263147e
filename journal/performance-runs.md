# Runs behind the published figures

These runs are of release 0.4.0. [The manual](../docs/reference/performance.md) has the current figures.

## Release 0.4.0

Three runs of each release, alternating under the same generator. **Each rate ran for 15 s; 0.4.0 has not been held for ten minutes.** Bold latencies miss the 50 ms limit.

| Measure | 0.4.0 | 0.3.0 |
|---|---|---|
| 18,000 searches a second: search p99, ms | 19, **498**, 13 | 19, 10, 19 |
| Write p99, ms | 31, **108**, 22 | 29, 21, 28 |
| CPU for a search and its two updates, µs | 581, 596, 541 | 559, 525, 542 |
| 22,000 searches a second: search p99, ms | **401; 1,958; 52** | **151**, 42, 22 |
| Write p99, ms | 49, **118**, 28 | 47, 29, 31 |
| CPU for a search and its two updates, µs | 548, 575, 472 | 555, 474, 475 |
| Searches with 429, % | 0.1, 18, 0 | 3.5, 0, 0 |
| Bulk load, thousand listings a second | 45, 47, 53 | 51, 72, 66 |

The host was contended during the second run of 0.4.0. Every answer check passed. A node's first load is slower because the node
[warms up](cost-of-fixes.md#the-cause-of-the-slower-load) meanwhile, for about 45 s of CPU.

## Ten minutes, and OpenSearch

These figures are those of release 0.2.0.

| Measure | Kavra Search | OpenSearch 3.5 | Ratio | Goal |
|---|---|---|---|---|
| Searches a second, each with two updates | 18,000 for 10 minutes | 2,263 for 10 s | 8.0 | 20: **missed** |
| Search p99 and write p99 at that rate, ms | 14 and 24 | 43, and not limited | | 50 |
| CPU for a search and its updates, µs | 538 | 4,630 | 8.6 | |
| Searches a second with every text distinct | 16,500 for 10 minutes | 2,400 for 10 s | 6.9 | 20: **missed** |
| Bulk load, listings a second | 56,700 to 67,600 | 18,200 | 3.1 to 3.7 | |
| Disk when the load ends, GB | 7.9 to 8.0 | 8.5 | | |

Each rate of Kavra Search is from one run, and its highest rate was not searched for. A third run, at 21,000, missed in its seventh
minute, when 711 searches got 429. Every answer check passed in all three. A load is followed by about 30 s of merges, which the load rate does not include.

OpenSearch's figures are its best of two rate searches, with stale reads allowed. It has one shard, its best setting for
searches; with three it loads up to 27,600 listings a second.

Updates alone miss their goal of 280,000 a second: that rate has a write p99 of 289 ms, and 220,000 has 51 ms
([method](write-path.md#updates-alone)).

## Method

An idle 32-core AMD EPYC virtual machine on a shared host, whose speed varies. The load generator has cores of its own, and each
run a new seed.

```sh
bin/kavra bench small --home BUILD --cores 0-11 --load-cores 12-31 --heap 8g --warm-up-seconds 25 \
    --rate 18000,22000 --seconds 15 --model-percent 10 --seed N    # N is 1, 2 and 3 for both releases
cores='--cores 0-11 --load-cores 12-19'
bin/kavra bench small $cores --heap 8g --warm-up-seconds 40 --rate 18000 --seconds 600
bin/kavra bench small $cores --heap 8g --warm-up-seconds 40 --rate 16500 --seconds 600 --variant distinct
bin/kavra bench small $cores --opensearch-home DIRECTORY --warm-up-seconds 150 --seconds 0 --variant main,distinct
```

## What limits it

Query and fetch take about half of the CPU, and HTTP with coordination about a fifth. Most of the rest applies writes and merges
segments, which each of the three replicas does for itself. No method dominates, and about 40% of a search's time is waiting for memory.
[journal/leaf-search-cost.md](leaf-search-cost.md) has the profile.

The segment layout is built for shards of tens of millions of listings. On this small index it has shown no gain over
release 0.1.0 ([runs](sustained-rate.md)).

## Storefront pages

The `storefront` variant on the same cluster and machine, in one run of 20 s at each rate ([all runs](storefront.md#against-opensearch)):

| Measure | Kavra Search 0.4.0 | OpenSearch 3.5 | Ratio |
|---|---|---|---|
| Requests a second at a p99 of 50 ms | 2,500; 3,000 has 569 ms | None, down to 25 | |
| Lowest p99, ms | 26, at 1,000 a second | 161, at 100 a second | |
| Most requests answered a second, in overload | 3,800 | 394 | 9.6; the goal is 10 |
| CPU for a request and its updates, ms | 3.1, at 2,500 a second | 38, at 200 a second | 12 |

```sh
options='--variant storefront --cores 0-11 --load-cores 12-31 --heap 8g --seed 1 --seconds 20'
bin/kavra bench small $options --warm-up-seconds 40 --rate 2000,1000,2500,3000,3500,4500
bin/kavra bench small $options --opensearch-home DIRECTORY --warm-up-seconds 150 --rate 400,200,100,25,600,900 --skip-model
```

## Batch writes and overload

These runs are of release 0.4.0; [later ones](admission.md#refusing-in-time) replace those of overload. Three nodes of 2 cores get 6,600 searches and 13,200 updates a second, 60% of their peak. One run, beside other clusters on a 32-core AMD EPYC virtual machine.
A p99 is that of the worst 5 s, or of the whole overload. **Bold** figures miss their target.

    bin/kavra bench small --scenario batch-writes,sale,indexing-lag --rate 11000 --seconds 14 --warm-up-seconds 90 \
      --listings 1000000 --description-percent 10 --heap 4g --cores 0-5 --load-cores 6-9

| Phase | Search p99, ms | Write p99, ms | Batch items a second |
|---|---|---|---|
| Re-import | 18 | 25 | 5,300 |
| Repricing | 16 | 22 | 9,900 |
| Ten times the peak's updates | 31 | 29 | 41,800 |
| A sale, at 120% of the peak; 64 searches failed | **553** | 46 | |
| Indexing lag | 45 | **62** | |

| `--scenario overload --seconds 10`: answered / peak, and p99 in ms | 1.5 times the peak | 3 times | 10 times |
|---|---|---|---|
| That cluster, with 10 cores for the generator | 1.28, **64** | 1.04, **130** | 0.96, **2,130** |
| One such node, with a peak of 5,000 | 1.24, **78** | 1.05, 44 | **0.48, 342** |

Recovery took 1 s, and **3 s** for the cluster at 10 times. Limit the rate in front of a node if clients can send over 15,000 requests a second for each of its cores.
[The journal](isolation-runs.md) has earlier releases' runs with scans, expanding requests and a write backlog.

## One large node

[`bench node`](../docs/reference/benchmark-scenarios.md#one-node) with a shard of 10M listings and 22,500 updates a second, on 24 cores of the machine above. Three runs, of 10 s at each rate:

| Sub-requests a second | Their p99, ms | Update p99, ms | CPU a sub-request, µs | Longest pause, ms |
|---|---|---|---|---|
| 50,000 | 11.3, 10.9, 10.7 | 20, 20, 20 | 212, 213, 200 | 9, 11, 12 |
| 80,000 | 14.1, 22.8, 12.7 | 22, 32, 21 | 186, 202, 179 | 9, 11, 8 |

```sh
bin/kavra bench node --dir DIRECTORY --listings 10000000 --heap 40g --cores 0-23 --load-cores 24-31 \
    --warm-up-seconds 28 --rate 50000,80000 --seconds 10
```

With 150M listings, on a busy machine, a sub-request took 550 µs, so 50,000 a second would need 27 cores. That rate and its latency are **not shown** at that size.
The [journal](node-benchmark.md) has those runs, and one of 10 minutes.
