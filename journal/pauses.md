# Collector pauses

## Problem

A node stopped for 20 to 40 ms at a time, and with many nodes in a search one of them is always collecting. Most of a young
collection was copying the write buffer: three objects for each document, and postings pages of 512 KiB.

All figures are single runs on a shared 32-core virtual machine whose load average was 25 to 95.

## The write buffer

| Option | Verdict |
|---|---|
| Native memory from `Arena` | Not built. It zeroes 4 KiB pages on the writer thread, has no huge pages without a system call of our own, and needs a second memory limit beside `-Xmx`. |
| Pooled arrays of any size | A growing backlog would still have each new array copied. |
| Pooled arrays that each fill one G1 region | Chosen. G1 never copies a humongous object, and the heap is already in huge pages. |

The pool holds free pages through weak references. So it needs no size limit, and an idle node gives the memory back.

## Marking cycles

The log showed a second cause that we had not expected: 45 marking cycles in 200 s, some at 15% occupancy, each with two pauses
of about 11 ms. G1's adaptive threshold leaves room for a young generation of 60% of the heap, and then every humongous
allocation starts a cycle. With a fixed threshold of 55%, two minutes of the main job have one cycle.

In a bulk load of 4M short listings on a 3 GB heap, the collector's threads fell from 11.7% of the CPU to about 4%. That run also
bounded the young generation to between 20% and 30%.

## Size of the young generation

One node on 4 cores, 8 GB heap, 1M listings, 5,000 searches and 10,000 updates a second, 30 s, with both changes above:

| Young generation | Pauses | Median / longest, ms | Sum, ms |
|---|---|---|---|
| Up to 60%, with a goal of 20 ms | 3 | 12.6 / 17.1 | 42 |
| 8% | 19 | 7.2 / 13.3 | 141 |
| 8%, with no survivor space | 21 | 5.8 / 8.4 | 128 |

So we set a goal of 10 ms, and that was wrong for bulk loads. Their pending requests take 12 ms to copy at any size, so G1 shrank
the young generation to 5% and paused for 13.6 s of an 86 s load. With a minimum of 20% it is 0.9 s of a 17 s load.

## Where it stands

The goal of a few milliseconds is missed. With the shipped options and 2M listings, 6,000 searches and 36,000 updates a second, a pause
came every 2 s, with a median of 12.6 ms and a maximum of 23. What survives now was not broken down; the search cache is the first suspect.

`--scenario backlog-drain` on an idle machine (454f9bd, three nodes on 12 cores, 24 GB heaps, 10,800 searches a second, one run)
misses its limits. The nodes were near their CPU limit, and pauses were not recorded.

| Phase | Search p99, ms | Write p99, ms | CPU an operation, µs |
|---|---|---|---|
| Empty buffer | 7 | 18 | 667 |
| 30,000 updates a second, mostly titles, with indexing paused | 187 | 99 | 978 |
| 3M documents buffered | 46 | 56 | 986 |
| Draining | 116 | 53 | 1,049 |

## Safepoints on a shared host

A thread that is preempted in Java code holds up the next safepoint. On a node's own cores that costs nothing, because the other
threads stop and free a core. Where other processes saturate the host, a scan in the idle class had delayed a collection by up to 830 ms.
A thread cannot raise its priority without a privilege, so the alternative is to keep some weight, and wait for a core while asleep.

40 nodes on 8 cores, 500,000 listings in 14 shards, 2% scans, with the variants switched inside one cluster every 20 s. Six spinning
processes saturated the host, beside 75 searches a second. Two rounds:

| Scan threads | Longest wait for a safepoint, ms | Simple p99, ms | Write p99, ms | Scan p50, ms |
|---|---|---|---|---|
| Nice 15, or the idle class when there seemed to be spare CPU (before abaa8ce9) | 30, 13 | 52, 52 | 64, 60 | 424, 279 |
| Nice 10, batch class | 4.8, 12 | 65, 54 | 92, 59 | 315, 274 |
| Nice 5, batch class | 7.9, 7.4 | 60, 49 | 64, 63 | 293, 257 |
| **Nice 10, batch class, a sleep after each 1 ms: 20 µs, or 1 ms after a wait for a core** | 5.5, 0.7 | 48, 48 | 59, 52 | 469, 490 |

This set-up never reproduced waits of hundreds of milliseconds. Without the spinning processes, at 150 searches a second, sleeps that doubled up to
4.5 or 15 ms gave a p99 of 49 to 118 and 63 to 167 ms, against 49 to 61, and made scans 3 and 16 times slower. Backing off further was a wrong guess.

So was the importance of the wait. In every variant the pauses themselves took over ten times as long: ten young collections a second over the 40 nodes, with a median of
4 to 11 ms and a 90th percentile of 13 to 29.

On a node's own 4 cores (4M listings, 6,000 searches a second, three rounds) the idle class is not needed either, and its governor is gone:

| Scan threads | Simple p50, ms | Simple p99, ms | Scans a second |
|---|---|---|---|
| Idle class | 1.0, 1.0, 0.6 | 14.7, 11.0, 8.6 | 30, 40, 62 |
| **Sleeping** | 1.6, 1.4, 1.2 | 11.2, 10.8, 10.0 | 34, 32, 35 |

It costs half a millisecond of median latency during scans, and about a quarter of the scans.

## Collectors

Eight nodes side by side on an idle machine, each with 3 cores, a 4 GB heap, 1.5M listings and the main job at 4,000 searches a second, which is half of
its CPU. Two runs of 40 s, with the cores rotated. A third passed its time limit. The kernel gave no huge pages to shared memory, which ZGC uses.

| Collector | CPU a search, µs | p99, ms | p99.9, ms | Median / longest pause, ms |
|---|---|---|---|---|
| **G1**, two nodes | 375, 368, 364, 356 | 8.9, 6.4, 7.4, 6.8 | 13 to 17 | 8 to 12 / 17 |
| G1, no survivor space | 362, 362 | 8.5, 7.1 | 18, 13 | 8 to 9 / 26 |
| G1, no compact object headers | 365, 358 | 7.2, 7.8 | 14, 31 | 8 to 9 / 29 |
| Generational Shenandoah | 407, 401 | 10.2, 8.2 | 17, 14 | 0.3 / 3.5 |
| ZGC | 373, 363 | 7.3, 6.3 | 11, 10 | 0.2 / 3.7 |

ZGC looked free. It is not once cores or heap are short. Two nodes side by side, each with 2 cores, a 2 GB heap and 3M listings, in two runs:

| Collector | Bulk load, listings a second | CPU a search at 4,000 a second, µs | Allocation stalls |
|---|---|---|---|
| **G1** | 49,400, 47,400 | 455, 421 | 0 |
| ZGC | 39,900, 40,400 | 521, 478 | 336, 305 |

With the 400 MB heaps of `MultipliedLimitsIT`, its stalls of up to 600 ms replaced G1's full collections, and as many requests missed 50 ms (32 against 33 of 250).
G1 stays the default. Huge pages stayed on and were not varied.

## Two collector threads on one core

What survives a young collection is few objects and many bytes. Over 8 s of the main job the live heap gained 3,000 search cache entries and 24 MB of `long[]` and `int[]`.
Copying is about 70% of a pause.

On 2 cores, the log showed one of the two threads starting 4 to 8 ms late, and pauses with less CPU time than elapsed time. The kernel wakes both on
one core, and moves one at its next tick. Each thread now has cores of its own. In one process, alternating every 20 s:

| Collector threads | Median pause, ms | Longest, ms |
|---|---|---|
| Free | 22, 28, 35 | 36, 36, 39 |
| **On disjoint cores** | 25, 15, 17 | 36, 20, 20 |

Six machines of 4 cores then had a median of 5.4 to 6.3 ms, at 3,000 searches a second with scans.

## The changed ids of a move

A node of 4 cores that split a shard of 150M listings under 22,500 updates a second paused for 40 to 88 ms, and for 5 to 10 once
the updates stopped. Such a pause scanned 76,000 cards, against about 2,000 in a run without a move. Each update to a moving partition
added five objects to a `HashMap` and a `TreeMap`, and one collector thread copied two thirds of the bytes.

`ChangedIds` keeps them in a few flat arrays. In a program that only records 200,000 changes between collections, on 4 cores, in three
alternating runs of six collections, pauses fell from 31 to 71 ms to 1.8 to 4.6. The split was not repeated.

## The young generation of a large heap

With 8M listings, the size of the young generation hardly changed a pause. With 150M, whose cache entries are larger, the median collection of 6 GB copied 290 MB. One of
1.5 GB copied 103 MB, although that run also had updates. So we made `-XX:MaxNewSize=2g` a default, and took that back: the option also applies to small heaps.
With 384 MB and the serial collector it left an old generation of 64 KB, and the node refused every bulk over 1 MB. So the launchers add it only above 10 GB, where G1's minimum of 20% passes 2 GB. `bin/kavra` asks a JVM for the heap's size, in 0.1 s, instead of parsing
sizes and container limits itself. Heaps between 3.3 and 10 GB were not compared.
At first `bin/kavra` missed a small heap in an option file, and `kavra cluster` one in `KAVRA_JAVA_OPTS`, which brought the 64 KB back. `DistributionIT` covers both.

`kavra bench node` with 10M listings and a 40 GB heap on 24 idle cores, in three alternating runs. The host delayed the first run of the left column most.

| | 20% to 60% of the heap | At most 2 GB |
|---|---|---|
| 50,000 a second: p99, ms | 13.2, 12.3, 12.3 | 11.3, 10.9, 10.7 |
| 50,000: workers' CPU, µs | 164, 178, 162 | 152, 154, 142 |
| 50,000: sum of the pauses in 10 s, ms | 44, 39, 40 | 88, 94, 87 |
| 80,000: p99, ms | 192, 193, 27 | 14, 23, 13 |
| Longest pause at up to 110,000, ms | 66, 19, 26 | 15, 14, 12 |

We had not expected the lower CPU time, and have not explained it.

## Safepoints in merges

`kavra bench merge` with 40M listings on 6 busy cores, and a heap that was touched in advance. `-XX:+SafepointALot -XX:GuaranteedSafepointInterval=10` shows every stretch
without a poll, which a collection would meet only by chance.

| Cause | Longest wait, ms | Outcome |
|---|---|---|
| The loop that computes the bounds of a loaded column, which a serving node runs when it receives a shard | 118 | C2 had left it without a poll. A plain counted loop still took 109. A loop over blocks has no such wait. |
| Probably the zeroing of a new column of 320 MB, in a merge or a load | 23 | **Open.** It should be about 85 at 150M. Columns in pages would avoid it. |

Collections in that merge took about 4 ms, and at most 18, except for the first two of the process. We blamed those on the clustering model's list of terms, and put it in
flat arrays (e597072e). They copied as much as before, so that was reverted. A histogram then showed the benchmark's own vocabulary.
