# Isolation runs of version 0.1.0

These runs of the [scenarios](../docs/reference/benchmark-scenarios.md#isolation-scenarios) are of commit a4a4688 and its predecessors, before
[request budgets](request-budgets.md) and the present [overload control](overload.md).

One node with one shard and **one copy**, on 4 cores of an AMD EPYC virtual machine with 32 GB, and the load generator on
4 more, by `--url`. The log was on disk; segments were in a memory file system that overflowed to swap. The host was shared,
so runs vary. Three copies on three machines were [also run](scheduler.md#three-machines), but that network alone exceeded the 50 ms limits.
Every answer check passed; the naive model was compared only after the restart.

## Expensive searches

20M listings, a 4 GB heap, and 1,754 searches a second against a peak of 2,924. Two runs, with phases of 30 s:

| 2% of searches are | Simple p99, ms | Write p99, ms | CPU asked for / free CPU | CPU used / free CPU | Answered |
|---|---|---|---|---|---|
| Simple too | 18, 9.3 | 28, 14 | | | |
| Wildcards and facet scans | 12, 12 | 16, 16 | 4.4, 2.99 | 1.07, 1.02 | 20%, 37% |
| Phrases that look cheap | 23, 18 | 16, 16 | 7.0, 5.7 | 0.83, 0.75 | 20%, 24% |
| Scans whose client disconnects | 9.7, 8.2 | 12, 11 | | 0.38, 0.35 | |

No simple search was rejected, and the other expensive ones got 429. Repeated wildcards are cached, so the scans' demand varies.
Over 120 s of the phrases, p99 was 22 ms, and 63 ms in the worst window of 5 s.

A node's first flush and its first scans make the JVM recompile, which can raise p99 to 200 ms and more for a few seconds, with some 429s.
The scenario reports its first scans apart; use `--warm-up-seconds 120` to get past the flush.

## A write backlog

One run of each size. The 20M run had a 20 GB heap, on 4 cores of a larger machine that ran other tests, with all its files in a memory file system.

| Buffer | 20M listings, 720 searches/s: simple p50 / p99, ms | p99 / empty | Write p99, ms | 10M listings, 2,100 searches/s: simple p99, ms | p99 / empty |
|---|---|---|---|---|---|
| Empty | 1.0 / 4.5 | | 5 | 4.6 | |
| 3M documents | 2.0 / 10 | **2.2** | 13 | 24 | **5.3** |
| Draining, for 17 and 25 s | 2.2 / 17 | **3.9** | 20 | 35 | **7.7** |

No request failed at 20M. At 10M, **228** searches got 429 when the drain began.
The limit of 50 ms holds, and that of 1.5 times is **missed**: the buffer is on the heap, and collecting it stops the node for 20 to 40 ms,
about once a second at the higher rate. While 30,000 updates a second filled the buffer, p99 was 19 ms at 20M (98 ms, with 429s, on a cold JVM) and 152 ms at 10M.

After `backlog-restart` killed the node with 3.02M documents buffered, it answered again in 47 s at 20M and 63 s at 10M, and the index matched the naive model.

CPU time of a search in one engine, with and without postings in the buffer, from
`bin/kavra bench backlog --dir D --design BUFFER,SCAN`, which adds 3M listings to 2M:

![CPU time of a search against the backlog](../docs/images/backlog.svg)

## Three times the peak load

20M listings, one run each:

| Load | Peak | Accepted a second | p99 of the median second, ms | Recovery |
|---|---|---|---|---|
| Searches, 30 s | 3,000 | 4,875 | 65 (1,376 in the first second) | 1 s |
| Updates, 20 s | 90,000 | 192,750 | 391 | Under 1 s, but 4 of the next 20 seconds had a p99 of 54 to 241 ms |

The rest got 429, and the node neither restarted nor changed its term. The peak is the last rate that a search of about a minute
confirmed, so it is below what the node accepts without the latency limit.

## Memory over 30 minutes

The main job on 20M listings with a 5 GB heap: `--rate 1200 --seconds 1800`. Simple p99 was 20 ms, and 264 of 2.2M searches got 429.

| Minutes | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| Least heap in use after a collection, MiB | 1,579 | 1,621 | 1,679 | 1,655 | 1,690 |
| Resident outside the heap and mapped files, MiB | 270 | 270 | 270 | 271 | 271 |

The heap rose by 111 MiB while 4.3M updates were applied, and by 11 MiB over the last ten minutes.

## Overload, floods and cold nodes under the rules of 0.3.0

[Admission](admission.md) has replaced those rules.

**Overload.** One node with one copy on 2 cores, a 3 GB heap and 1M listings, with `--scenario overload --seconds 15 --description-percent 10` and the load generator on 6 more cores.
Each cell has four runs. In the first, a rate search found a peak of 3,772 searches a second. The second has `--rate 5431`, the highest peak that this layout has shown, and the last two `--rate 3772`. Only the fourth has the rules for compilation, and its generator had 3 cores.

| Times the peak | Accepted / peak | p99 during the overload, ms | Recovery, s |
|---|---|---|---|
| 1.5 | 1.50, 0.92, 1.34, 1.36 | 79, 52, 64, 46 | 1, 1, 0, 0 |
| 3 | 1.77, **0.85**, 1.61, 0.98 | 43, 46, 41, 57 | 1, 1, 1, 1 |
| 10 | **0.46, 0.08, 0.20, 0.33** | **141, 1,950, 135, 750** | 1, **3**, 1, 1 |

Four more runs at 10 times, on a contended host, accepted **0.01 to 0.53**. The node sent no error but 429. At 10 times, answering 429 saturates its one event loop: in the second run it refused 49,000 searches a second, and the generator had no free connection for another
**87,059** (`not_sent`). Limit the rate in front of a node if clients can send over 20,000 requests a second for each of its cores.

One run of `write-overload` with `--rate 80000` accepted 120,000, 239,000 and 145,000 updates a second at 1.5, 3 and 10 times that rate. The rest got 429, the
worst second had a p99 of 1.1 s, and recovery took at most 1 s.

**Other scenarios.** One run each of `bin/kavra bench`, with `--description-percent 10`, 6 cores for the nodes and 2 for the generator. There are three nodes with 3 or 4 GB heaps and 1M listings, unless a row says otherwise.
No simple search or write failed, unless the row says so.

| Options | Searches a second | Simple p99, ms | Other missed limits |
|---|---|---|---|
| `--scenario expensive-searches --expensive-percent 20 --listings 3000000 --rate 5000 --seconds 20` | 3,000 | 9, and 10 to 12 beside expensive searches; **1,294** in the first 6 s after the load, at 375 a second | Scans got **67%** of the free CPU. The phrases were too cheap to overload it. |
| `--scenario backlog-drain --backlog 1000000 --heap 7g --rate 7000 --seconds 15` | 4,200 | 17; **193** during the title updates; **56** with the backlog; 31, or **1.8 times**, while it drained | The 30,000 title updates a second took the nodes to 5.3 cores, and **8,938** searches (6%) and **5,200** updates got 429. |
| `--fault pause,kill --rate 4500 --seconds 10` | 4,500 | **69** and **283** in the worst 5 s | Writes waited up to **1 s** for an election. About **1,050** of 1.3M searches got 429 around the kills, which left 4 cores for a load that averaged 4.3. An earlier run at 4,000 had none. |
| `stand-in-local --nodes 3 --peak-nodes 12 --final-nodes 4 --heap 768m`, with two added nodes paused and two killed for 10 s | 150 | 44; **70** in the worst 30 s | Write p99 of **72 ms**; the segment count grew |

**Floods.** One node with 2 cores and 400,000 listings gets keyword searches that take half of its CPU, and floods of aggregations for 8 or 10 s each. A process's first flood also costs it
most of a core for compilation, and thousands of new connections.

| Flood | Keyword searches a second | Refused | Their p99, ms |
|---|---|---|---|
| The first: 800 price histograms a second | 3,500 | 0 | **392** |
| The same in 5 and 20 shapes, afterwards | 3,500 | 0 | 15, **54** |
| The first: 1,600 aggregations a second in 40 shapes; two runs | 3,501, 2,753 | 0 | **2,254, 2,681** |

Without a flood, three nodes deferred no task of the main job in 6 minutes at up to 4,500 searches a second. In other runs a node deferred up to 9 in its first 20 s, and up to 5 beside a write backlog.

**A cold node** of 2 cores queues its first seconds of traffic. After a restart with 400,000 listings it answered 500, 1,000 and 2,000 keyword searches a second without a 429, at a p99 of **4 to 6 s**.
At 4,000, which later takes half of its CPU, it refused **half** of those of the first 12 s. Beside 400 histograms a second it accepted 300 keyword searches a second, and refused **half** of 1,000; beside 1,200 it refused **40%** of 100.
That last case depends on the CPU that the node gets: in four more runs of 12 s it twice refused none, at a p99 of **3 s**, and **86%** and **96%** while builds saturated its cores ([causes](bug-cold-node-sheds-searches.md#still-open)).
With 1M listings it accepted the main job at 283 and then 566 searches a second, and refused **262** as that tripled over the next 12 s. Raise the traffic of a cluster that has served no search gradually, over about a minute.

## Measured before release 0.3.0

On AMD EPYC virtual machines whose hosts were shared.

**Scans.** Six machines of 4 cores with 3 GB heaps hold 20M listings in two shards of three copies, and a seventh sends 3,000 searches and 6,000 updates a second. Their
network is a user-space tunnel. Phases of 40 s alternate, from `--variant expensive,main,... --rate 3000 --description-percent 10`. No simple search or write failed.

| Phase | Simple p99, ms | Write p99, ms | Scans answered | Busy cores |
|---|---|---|---|---|
| Without scans | 24, 28, 27 | 30, 40, 37 | | 5 |
| With 2% scans | 32, 29, 30, 32 | 40, 36, 37, 41 | About 80% | 15 |

**Expanding requests.** Three runs of `ExpandingRequestsIT`, in which three nodes with 400 MB heaps and the test share 8 cores. The tests print another
client's search latency, and do not fail on it.

| Request | The other client's p99, ms | Cause of the miss |
|---|---|---|
| 20 `_msearch` requests of 16 searches for 10,000 hits | **64**, under 35, **136** | One full collection, of 86 and 157 ms |
| A 14 MB text in 30 sub-fields | **51**, and twice under 35 | Collections of up to 28 ms |
| The other 15 | At most 36 | |

`MultipliedLimitsIT` passes with seed 114 and 40 rounds on 8 cores, and the other client gets no error. Its p99 **missed** 50 ms during 81 of the 600 requests, with up to 605 ms; builds shared those cores for part of the run.

**Accounting.** Beside a build without reservations, polls, overrun detection and HTTP admission, the main job used **3.2%**, **2.6%**, 0.5% and **2.5%** more CPU a search in
[four comparisons](request-budgets.md#the-cost-of-the-accounting). The goal is 2%, and two equal nodes differ by up to 4%.
