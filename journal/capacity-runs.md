# Runs on many nodes

These runs are of release 0.4.0. [The manual](../docs/reference/performance.md) has the current figures.

## Measured on separate machines

One run each of [`kavra bench`](../docs/reference/benchmark-scenarios.md#several-generator-processes) with `--url`, on AMD EPYC virtual machines with three copies of short listings. No answer was wrong.

| Machines × cores | Listings | Shards | Searches / updates a second | Seconds | Search p50 / p99, ms | Write p99, ms | CPU a search, ms |
|---|---|---|---|---|---|---|---|
| 3 × 8 | 39M | 1 | 30,000 / 5,800 | 25 | 19 / 69 | 99 | 0.54 |
| 6 × 8 | 77M | 2 | 12,000 / 11,500 | 25 | 30 / 70 | 80 | 1.6 |
| 6 × 8 | 77M | 2 | 24,000 / 11,500 | 20 | 41 / 121 | 90 | 1.2 |
| 13 × 8, with 39 nodes | 3.9M | 13 | 12,200 / 24,400 | 5 × 8 | 30 to 40 / 62 to 94 | 68 to 124 | 3.3 |
| 160 × 4, [an early build, short of memory](full-size.md) | 2 billion | 56 | 4,000 / 300,000 | 300 | 88 / 213 | 582 | 51 |

- **No row meets a p99 of 50 ms.** The test network was a tunnel with a round trip p99 of 16 to 30 ms, which took up to 1.6 cores of each machine beside the CPU above.
  Other tenants took up to 60% of a machine ([journal](quarter-size.md)).
- A shard on nodes of 8 cores loads about 100,000 listings a second. Its merges end two to three minutes later.
- With one of the 13 machines paused or killed, no request through the others failed, and the slowest write took 1.2 s.
- [Power losses](power-loss.md) of one and of all nodes, during writes, moves, checkpoints and the finalization of an upgrade, lost no acknowledged write.

## Growing under load

Joining nodes receive [copies or partitions](../docs/operations/cluster.md#copies-or-partitions). `bin/bench-growth grown DIRECTORY` grows 3 nodes of 2 cores to 12 on one 32-core AMD EPYC
virtual machine, with 2M listings and default settings. The planner makes 12 copies. Each applies every update, for about 23 µs.
**The goal, 90% of four independent 3-node clusters, is missed.** Those serve about 36,000 searches a second, extrapolated from two of the four. Each row is one run.

| Updates a second | Searches a second | For | Search / write p99, ms |
|---|---|---|---|
| 40,000, two a search | 20,000 | 10 s | 35 / 47 |
| 20,000 | 32,000 | 10 s | 34 / 33 |
| 16,200, on a contended host | 25,800 answered of 32,400 | 5 minutes | 227 / 64 |

On separate machines of 4 cores, [growth from 12 to 48](growth.md) raised 6,000 searches a second to 15,000 to 18,000, at a p99 of about 60 ms.

**Latency passes 50 ms during growth.**

| Growth | Searches a second | Balanced in | Search p99, ms | Write p99, ms | Failed searches |
|---|---|---|---|---|---|
| 3 to 12 nodes as above; the first 150 s | 6,000 | 176 s | 36; 89 in the worst 5 s | 70; 258 | None |
| 12 to 48 machines, adding copies | 3,600 | 152 s | 48; 57 in the worst 10 s | 67; 120 | None |
| `stand-in-local`: 40 to 160 to 40 processes on 32 cores, before release 0.4.0 | 150 | 104 s | 58; 79 in the worst 30 s | 72; 103 | None |
| `stand-in`: 40 to 160 processes on 40 machines of 4 cores, with kills and pauses; [two replicas hung](growth.md#stand-in) | 1,500 | 303 s | 2,867 | 827 | 19% |
| 40 to 160 machines, 300M listings | 1,500 | 5 minutes for 186 of 190 moves | 133; 420 in the worst 20 s | 291; 620 | None |

### Moving one large partition

A partition of 11 GB with three copies moved between machines of 4 cores and 16 GB in 220 to 235 s, under 300 searches and 2,000 writes a second.

- The target's other index, 5.6 GB, stayed in memory, although both did not fit.
- The partition was fenced for 28 ms. Through the target's nodes, the slowest request near the cutover took 107 ms.
- Through the source's nodes requests took up to 465 ms, while [their hypervisor took back the freed memory](file-copies.md#the-cutover).

## The control plane

`bin/test --long LargeClusterTest` quadruples a simulated cluster with one index of 1,024 partitions, which takes under 30 simulated seconds at each size.
Times are those of the control thread, in one run on a busy AMD EPYC virtual machine.

| Nodes | 125 | 250 | 500 | 1,000 |
|---|---|---|---|---|
| Controller during growth, s | 1.4 | 1.5 | 2.7 | 5.4 |
| Idle controller, ms a second | 0.7 | 1.1 | 2.6 | 6.0 |
| Cluster map, KB | 27 | 50 | 96 | 187 |
| Idle messages a second, without replies | 1,440 | 2,760 | 5,450 | 10,810 |
| Pairs of sender and receiver in an idle minute | 864 | 1,494 | 3,485 | 6,981 |

Real processes were doubled with `kavra cluster add` on one 32-core machine, with 100,000 listings in three copies and no traffic. One run:

| Processes | 80 | 160 | 320 |
|---|---|---|---|
| Joined; balanced after, s | 11; 25 | 24; 41 | 72; 101 |
| Idle controller's process, % of a core | 4.2 | 6.9 | 9.1 |
| All idle processes, cores | 1.3 | 3.3 | 6.7 |
| TCP connections | 1,495 | 3,105 | 5,727 |

Under traffic, connections grow quadratically: a coordinator connects to every node that it searches. One count through each of the 320 left 39,429.
