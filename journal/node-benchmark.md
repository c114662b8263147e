# One node under a full-size cluster's load

## Problem

A node of 32 cores must serve 50,000 sub-requests and 22,500 updates a second at a p99 of 15 ms. `bench shard` times the leaf
search on one thread, and a cluster on one machine gives each node a few cores. Nothing measured a large node.

## The benchmark

| Question | Choice | Not chosen |
|---|---|---|
| The other voters | Real processes of the measured build, with an empty shard | A single voter has no barrier. Stubs in the generator would have to follow the replication protocol of every release. |
| The coordinators | 39 transports that send the real messages | The real coordinator needs 12 more shards to answer, and its retries and hedges hide the node's own latency. |
| The data | Hard links to an engine checkpoint, under the log position of an empty shard | Loading takes 37 minutes at 150M listings. |
| Statistics | The node's own version, times 13 | The generator would have to open the shard. |

Two things made the first runs wrong:

- The engine benchmark loads without a write budget, which selects the rules of release 0.1.0. The first update of each document
  then read and parsed its source: a quarter of the time of the writer and log threads. The benchmark now clears that state.
- Release 0.3.0 splits a shard of over 50 GB, so the one run at 150M listings measured a move, and filled the disk. It is the
  source of the finding in [pauses](pauses.md#the-changed-ids-of-a-move). No node with that shard has been measured at rest.

## Release 0.3.0

All runs in this file have 24 cores of a 32-core virtual machine, a 40 GB heap, descriptions at 10% and 22,500 updates a second,
unless stated. This table has 20M listings, and a step of 15 s for each figure.

| Offered | Served | p50 / p99, ms | Barrier p50 / p99 | CPU a sub-request, µs: all / workers / transport / writer | Longest pause, ms |
|---|---|---|---|---|---|
| 37,500 | All | 5.5 / 12 | 1.5 / 5.0 | 321 / 261 / 40 / 4 | 10 |
| 50,000 | All | 8.0 / 19 | 2.9 / 7.4 | 323 / 284 / 32 / 3 | 12 |
| 65,000 | 63,278 | 21 / 333 | 4.1 / 19 | 351 / 318 / 24 / 3 | 33 |
| 80,000 | 67,387 | 38 / 137 | 4.4 / 21 | 350 / 320 / 23 / 3 | 16 |
| 95,000 | 57,492 | 46 / 107 | 5.0 / 28 | 408 / 370 / 26 / 4 | 17 |
| 20,000 on 6 cores, with a quarter of the updates | All | 12 / 37 | 2.6 / 8.5 | 271 / 234 / 29 / 4 | 14 |
| 110,000 on a shard of 500,000 | All | 9.5 / 24 | 3.9 / 8.9 | 140 / 118 / 17 / 2 | 14 |

**We suspected six serial points, and none limits the rate.** The last row passes twice the target through the thread that releases a
barrier round, the single queue that one shard's id selects, the timers, the lock in `CachePool.insert`, the event loops and the
young generation, with a queue p99 of 2.9 ms. At saturation 23.6 of 24 cores are busy. The writer is 17% busy. What keeps 24 cores from
four times the rate of 6 is that each search takes 20 to 35% more CPU. The likely cause is shared caches, memory and physical
cores; we read no hardware counters. A sub-request allocated 110 KB, at least two thirds of it in the leaf search.

## Roofline of the work around the leaf search

| Part | Floor | Measured, µs a sub-request |
|---|---|---|
| Transport | A read and a write for each connection and poll: 78,000 system calls a second | 32. In a profile on 4 cores, 68% of it was system calls, and a send on loopback also runs the receiver's TCP. |
| Decoding the plan, starting, encoding, scheduling and parking on a worker | A few µs | About 15 in that profile, none of its parts over 5 |
| Writer and log | 0.45 updates | 4 |
| Collector | | 0.5 |
| Coordinating, which the benchmark lacks | | At most about 57 |

The last row is a profile of one node that coordinated all of 600 searches a second over 13 nodes: 765 µs a search on its HTTP and
transport threads, over half of it system calls and wake-ups, which a higher rate shares. A node coordinates 3,750 a second.

So fewer messages are the only large saving left here, and the work went to latency.

## What was tried

8M listings, one run each, in this order. The machine became slower during the series: workers took 172 to 201 µs for the same
work, so differences under 10% mean nothing. Rows from the third on differ from the third, except Shenandoah's.

| Variant | p50 / p99 at 50,000, ms | At 72,000 | Barrier p50 at 50,000 | Transport, µs | Longest pause, ms | Verdict |
|---|---|---|---|---|---|---|
| 0.3.0 | 6.4 / 12.6 | 7.8 / 17.2 | 2.4 | 31 | 12 | |
| Dedicated loops, follow-ups first | 4.0 / 10.0 | 4.7 / 14.2 | 0.4 | 41 | 12 | **Chosen** |
| And a young generation of 2 GB | 3.8 / 10.8 | 4.5 / 14.7 | 0.4 | 40 | 11 | The mean pause fell only from 7 to 6 ms, and their sum tripled. |
| Generational Shenandoah | 3.9 / 10.6 | 4.7 / 29.5 | 0.4 | 41 | 4 | Short pauses, but a queue p99 of 20 ms |
| The JVM's default inlining | 3.8 / 10.1 | 4.4 / 13.4 | 0.4 | 38 | 13 | Workers 4% faster, within the noise, for 1.8 times the compilation |
| Barrier rounds 0.5 ms apart | 4.3 / 11.4 | 5.2 / 15.5 | 0.7 | 38 | 10 | Saves 2 µs, and would slow clients with few connections |
| Follow-ups in order of arrival | 4.6 / 12.5 | 6.0 / 24.2 | 0.4 | 41 | 11 | |
| No polling | 2.7 / 9.9 | 4.2 / 17.3 | 0.5 | 61 | 14 | Polling saves 20 µs for 1.1 ms. |
| 3 event loops, not 6 | 4.0 / 11.3 | 5.9 / 17.8 | 0.4 | 37 | 14 | |
| A young generation of 800 MB | 5.5 / 17.3 | 12.4 / 97.5 | 1.0 | 38 | 18 | The host was also busy. |

ZGC, on 20M listings and 0.3.0's code, had pauses of 1 ms and a p99 of 15.7 ms at 50,000, against 19 and 21, for 3 to 15% more
CPU below saturation and a start of 33 s instead of 7. It is worth another look on a kernel that gives huge pages to shared memory.

**Dedicated loops.** A barrier round's timer, question and answer each waited for a loop that polls every millisecond. Barriers and
log messages now have a loop each, on nodes of 8 or more cores. Alone, that takes 2 ms from the median search and 1.5 to 2 from the
median write, and costs 10 µs a sub-request, because rounds are more frequent. The benchmark's peers never poll, so a real cluster
should gain more. Smaller nodes keep one loop, where we expect the wake-ups to cost too much; that was not measured. The server learns a
connection's lane from its first message, so the wire format is unchanged.

**Follow-ups first.** A fetch waited through the workers' queue a second time: on 6 cores, a query p99 of 52 ms became a sub-request
p99 of 97. Alone, the change narrows the gap between the two from 2.8 to 1.7 ms at 50,000, and from 6.0 to 2.1 at 72,000.

## Ten minutes

8M listings, in alternating runs. Commit 9ebd133a also has a faster leaf search, which explains its lower CPU. The host delayed
the runs of 0.3.0 more than the others. The third run of 9ebd133a lasted 600 s at 50,000, and the others 10 s at each rate.

| | 0.3.0 | 9ebd133a |
|---|---|---|
| p99 at 50,000, ms | 19.1, 16.3, 14.5 | 9.4, 9.6, 8.9 |
| Barrier p50, ms | 3.1, 2.7, 2.7 | 0.3, 0.4, 0.4 |
| Write p99, ms | 27, 24, 22 | 18, 18, 18 |
| CPU a sub-request, µs | 245, 237, 241 | 189, 187, 200 |
| p99 at 80,000, ms | 46, 23, 20 | 12.9, 12.6 |

The long run had about 65 flushes, 62 merges and 4 checkpoints, and no failure. Of its 60 windows, one had a p99 of 33 ms and the
rest at most 14. Two had a pause over the limit of 20 ms, of 22 and 23; the first is that slow window. Each ended a checkpoint
within 30 s of another, which suggests the end of a large merge. We did not confirm that.

## 150M listings

One segment with its co-occurrence file, on 20 cores that other work shared. The load average was 37 to 98 on 32 cores, and the node got 9 to 11 of them. **So the rates,
latencies and pauses describe that machine, not the node.** The co-occurrence file lay in tmpfs without huge pages, and most of the postings had none either.

| | No updates; 30 GB heap | 22,500 updates a second; 26 GB heap, young generation of 1.5 GB |
|---|---|---|
| Start until green | 28 s with a warm page cache, 40 s without | 52 s |
| Served of 20,000 a second, for 60 and 110 s | All | 19,637 |
| p50 / p99, ms | 5.0 / 61 | 12 / 207 |
| CPU a sub-request, µs: all / workers / source reads | 456 / 341 / 35 | 547 / 431 / 17 |
| Best 10 s at 30,000 | 28,477 | 19,622 |
| Longest pause at 20,000, ms | 107 | 105 |

The first run was meant to have updates. Its writer stalled while the machine was short of memory, the node transferred its leadership, and the generator kept sending
to it. The benchmark now transfers the leadership back.

In the second run a third of the sources was really out of memory. In a sample of 10 s, search workers took no major fault, the source threads 2,400 a second, and the writer 147.

## 60M listings

One segment of 28.5 GB, of which the co-occurrence file is 8.5, with commit c52e36c2 beside other work. One run each.

On 6 cores with a 20 GB heap, `bench merge` loaded it in 1,076 s, merges included, with at most 39 GB of files. It opened in 8.1 s, a checkpoint after 2% updates took 0.7 s, and a digest 117 s.
A node of 5 cores (a5e19217) was green 26 s after its start. No later merge and no copy was timed.

| Query, µs of CPU | All | New texts | Repeated texts |
|---|---|---|---|
| 60M, 0.45 updates a search, three threads: rounds 2 to 8 of 300,000 searches | 230 to 270 | 273 to 325 | 204 to 241 |
| 10M, no updates: third round of 100,000 | 115 | 136 | 97 |
| Plain Lucene 10.6.1, the same 10M in one segment: third round of 10,000 | 2,294 | 2,249 | 2,358 |

A fetch adds 11 to 13 µs at 60M. Lucene had the same generator and limits of hits and counts, its default query cache, and no index sort. Its answers were not compared, and its driver is not in this release.

The profile at 60M is flat: gathers from columns 11%, probes of mapped postings 13%, planning 17%, and building sorted prefixes 7%. The sort in `SortedPrefixBuilder.removeExcess` is 3%, where a selection
would do. `BlockSet.copyWords` allocates 17% of the bytes.

**One cause of runs whose updates all fail.** With a build running on the peers' cores, the node logged that it loses packets, and transferred its leadership. It did not get it back in the remaining 45 s.
A leader refuses a transfer over a link that it considers lossy, which is the likely reason. The benchmark discards that refusal, and sends updates only to the measured node.

## From 6 to 24 cores

10M listings on an idle machine, 10 s at each rate. A node of 6 cores gets a quarter of the updates, and two cores for its generator.

| Nodes | Offered to each | Served | CPU a sub-request, µs |
|---|---|---|---|
| One of 6 cores, one run | 30,000 | 29,752 | 151 |
| One of 24 cores, three runs | 110,000 | 109,746, 108,304, 109,892 | 188, 194, 170 |
| Four of 6 cores at once, one run | 30,000 | 23,998, 24,457, 18,663 | 233, 216, 258 |

Neither of the first two rows is saturated. By their CPU, 24 cores serve 3.1 to 3.6 times as much as 6, with a median of 3.2 against a goal of 3.4. Four processes that share no
lock lose more than one large process, so we attribute the loss to shared hardware. The fourth is omitted: all its updates failed, for an unknown reason.

With `--evicted-source-share 0.67`, one run at 50,000 had a p99 of 32 ms against 11, and 304 µs against 212. 1.2% of its searches failed on their shard. At 150M such failures
said that the replica was behind its peers, on which a real coordinator asks another replica.

## Huge pages for copies

The kernel caches a file in 2 MiB pages if it is written in blocks of that size, as merges do, or read with a large read-ahead. A copy writes 256 KiB. With the postings and
terms of 20M listings written that way, the median query took 125, 137 and 125 µs against 112, 117 and 122, side by side.

| Option | Verdict |
|---|---|
| `MADV_HUGEPAGE` | It did nothing for a cached file. |
| Buffer eight chunks | Chunks arrive out of order, and relays read them from the file at once. Not built. |
| **Extend the file by 2 MiB of zeros before a block's first chunk** | Chosen |

Three alternating copies of 1.6 GB had 100%, 93% and 97% in huge pages, against 0, 59% and 93%. Memory was scarce, so the last two were probably evicted and read again.
Each took 7.6 to 8.1 s, which is the rate limit.

## Open

- **Near saturation the tail is far longer than the queue's target**, and beyond it the served rate falls by 15% while merges wait.
  Deferral by shape is the suspect.
