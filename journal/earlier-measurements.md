# Measurements of earlier releases

These figures are of release 0.4.0 unless they say otherwise. [The manual](../docs/reference/performance.md) has the current ones.

## The fault test

| Run | Faults | Recorded | Violations |
|---|---|---|---|
| `FaultToleranceIT`: four clusters of 4 or 5 nodes, each on 5 to 8 shared cores of a virtual machine | 260, during 1,609 moves and 313 rollovers | 2.8 million writes, half of them refused, and 236,000 reads | 0 |
| `FaultToleranceIT` with the settings of a large index: four clusters, two of them upgraded from release 0.1.0 during the run | 114, during 828 moves and 142 rollovers | 1.1 million writes, refused ones included, and 151,000 reads | 0 |
| `RunningClusterIT`: five 2-core virtual machines, before release 0.1.0 and not since | Power loss on one node and on all, two-way and one-way partitions, a slow disk, a clock jump of 3 hours, full disks | 132,000 writes and 56,000 reads | 0 |

These runs predate release 0.3.0. [fault-testing.md](fault-testing.md#results) has the commits and the other runs, including [those of 0.3.0](fault-testing.md#release-030).

## The replicated log

Three members in one process on 4 cores of an AMD EPYC virtual machine, with loopback sockets and real
fsyncs. CPU time is the sum over all three. Ranges cover three runs.

```sh
bin/test --long ReplicationCostTest
bin/test --long ReplicationCostTest -Dkavra.read.barrier=READ_INDEX
```

At 500 entries a second, a 300-byte entry costs 0.9 to 1.2 ms of CPU and is acknowledged in a median of 0.9 to 1.0 ms.
A 32 KB entry costs 1.3 to 1.7 ms.

At 30,000 reads a second, the leaderless barrier costs 7 to 10 µs of CPU a read and has a median
latency of 0.8 to 1.1 ms. The read index costs 38 to 43 µs, with 0.4 ms.

After the leader of three one-core nodes was killed or paused, the slowest write took 0.82 to 0.94 s in four runs
(`kavra bench small --listings 200000 --rate 500 --fault kill`, and `pause`).

| With the leader paused, at 400 searches a second on three one-core nodes | `leaderless` | `read_index` |
|---|---|---|
| Search p99 in the worst 5 s | 12 to 16 ms | 1.7 to 1.8 s |
| Slowest write | 0.7 to 0.9 s | 0.9 to 1.1 s |

Serving 50,000 requests a second, of 300 bytes with 500-byte responses, costs the transport 8.0 to 8.3 µs
of CPU for each when they are sent one by one, 5.3 to 5.7 µs in bursts of 10, and 1.8 to 2.0 µs in bursts
of 50 (`bin/test --long TransportCostTest`).

## Storage

Single runs on a busy 32-core AMD EPYC virtual machine. In `bin/kavra bench storage --dir D --listings 1000000`, a price update takes 1 µs of CPU, and a new 1 KB listing 23, plus 34 to flush and merge.
A listing takes 35 bytes of heap and 886 of disk (OpenSearch 3.5: 1,080), and 48 and 1,170 after 3M updates. A shard adds up to 280 MB of buffer and 420 MB of log.

`bin/kavra bench merge --listings N --shards 13 --description-percent 10`, in seconds. 150M listings have 79 GB of files and 6.1 GB on the heap.

| Listings | Cores | Load | Merge into one segment | Checkpoint | After 2% updates | Open | Digest |
|---|---|---|---|---|---|---|---|
| 40M | 6 | 652 | 124 | 12 | 0.8 | 4.4 | 70 |
| 150M | 10 to 24 | | 148, without co-occurrences | 38 | | 30 | |

## A search of 150M listings

The table has the CPU µs of a sub-request over 150M listings in one segment, as one of 13 shards, with descriptions at 10% of their length and
0.45 updates a search. Each cell has the fourth round of 200,000 searches in three alternating runs, on six threads of a shared
AMD EPYC VM beside other work. The heap had 24 GB, and the cache used 4.5 of its 7.1 GB. The co-occurrence file was in memory. Both releases gave the same answers.

| Stage | Release 0.3.0 | Release 0.4.0 |
|---|---|---|
| Query | 812 / 773 / 820 | 306 / 302 / 292 |
| Query with a new text | 1,116 / 1,065 / 1,128 | 366 / 367 / 351 |
| Query with a repeated text | 606 / 576 / 612 | 267 / 259 / 251 |
| Query, p99 | 9,249 / 8,815 / 9,290 | 3,418 / 3,381 / 3,232 |
| Fetch | 12 / 11 / 12 | 10 / 9 / 10 |

Searches build the column indexes and sorted prefixes, so a query takes about 1,600 µs in the first round, 430 in the second and 380 in the third.
[cooccurrence-index.md](cooccurrence-index.md) has longer runs and the mix without repeated texts.

## The cost of the fan-out

These searches took no frames.

A node that receives 500 sub-requests a second polls its connections every millisecond. On one machine with twelve 2-core nodes and
4 shards, that saves a third of the CPU and adds 5 ms to a search and 7 ms to a write ([journal](transport.md)).

A search of 13 shards takes 0.86 to 0.94 ms of CPU outside query and fetch, and 5 to 7 packets, summed over all nodes. Those are the last three periods of one run,
with 39 nodes on one 32-core AMD EPYC virtual machine, no updates, and 3,750 searches a second on each of four coordinators:

    bin/measure-fan-out 13 9000 2:1500:8 4:8000:22 4:15000:20 4:15000:8 4:15000:8 4:15000:8

[Over a network](quarter-size.md#a-search-of-13-shards), at a quarter of that rate on each coordinator, its transport and HTTP threads took 1.1 ms.
At 50,000 sub-requests a second on one connection, without updates, the cost outside query and fetch is 9.0 to 12.6 µs
(`bin/test --long SubRequestCostIT`, three periods of one run on 6 cores).

## Killed and paused nodes

Three nodes of 4 cores on an AMD EPYC virtual machine that also ran other work, with 2M listings, at 60% of their peak. Each node
fails in turn and recovers under load, and the next fails as soon as health is green. Clients avoid a node while it is down.

    bin/kavra bench small --cores 0-11 --load-cores 12-15 --heap 3500m --description-percent 50 \
        --warm-up-seconds 50 --seconds 10 --rate 7468 --fault pause,kill,restart

| Fault | Windows of 5 s with a p99 over 50 ms | Worst p99, ms | Failed requests | Longest write, s |
|---|---|---|---|---|
| Pause, two runs | 1 of 20 | 98 and 14 | 0 | 0.91 |
| Kill, one run | 1 of 46 | 58 | 0 | 0.98 |
| Rolling restart, one run | 2 of 38 | 97 | 0 | 0.17 |

The two remaining nodes have little spare capacity. In a third pause run a build shared their cores: p99 reached 241 ms, and
2,331 searches got 429.

## Cold and slow nodes

Three runs of each [stress scenario](../docs/reference/benchmark-scenarios.md#stress-scenarios), side by side on one idle 32-core AMD EPYC machine. Three nodes of
2 cores get 6,600 searches and 13,200 updates a second, which is 60% of the peak of release 0.3.0. **Bold** figures miss 50 ms.

    bin/kavra bench small --scenario slow-disk,cpu-contention,stalled-node,empty-disk,rolling-restart --rate 11000 --seconds 15 \
      --warm-up-seconds 70 --listings 1000000 --description-percent 10 --heap 4g --cores 0-5 --load-cores 6-9

| Scenario | Out of service after, s | Search p99 of the worst 5 s after that, ms | Write p99, ms |
|---|---|---|---|
| Slow disk | 3.5 to 3.8 | 24, 17, 14 | 24, 18, 21 |
| CPU contention | 3.0 to 3.3 | 12, 14, 12 | 19, 20, 19 |
| Stalls | 3.0 | 13, 21, 14 | 22, 24, 18 |
| Empty disk | | 44, **59, 61** | 35, 34, 44 |
| Rolling restart | | **137**, 32, **131** | **89**, 47, **65** |

No request failed. Such nodes do not hold when all are cold at once, because compiling takes much of their CPU. In one run each, a ramp directly after
a load failed 1.1% of the searches and held from 50 s on. After a crash of the cluster, it held from 50 s after the kill.

## Shop systems

These ran once, by hand, against both systems.

| System | What ran | Result | Gets 400 |
|---|---|---|---|
| Magento | Its index definition, category page, quick search and suggestions, transcribed from its source | Equal, apart from the suggestion's score | Scripts |
| Shopware | Its storefront and administration settings and its product mapping; its listing and search, transcribed | Equal, apart from a score on a field with stacked tokens | Search scripts, which sort and filter its advanced prices; two-level `collapse` |
| Spryker | Its page index; its catalogue search and facets, transcribed | Equal | |
| Searchkick | 384 of its own tests, on models without geo, vector and `rank_features` fields or routing | 327 pass, and 342 on OpenSearch | Vector and `rank_features` fields; `script` queries, `indices_boost`. Its use of `more_like_this`, geo fields, `date_range` and points in time is untested. |
