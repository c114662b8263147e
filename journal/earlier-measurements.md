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
