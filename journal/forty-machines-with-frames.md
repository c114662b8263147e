# 40 machines with live counts and frames

## Questions

1. Do the scripts in `benchmark/multi-host` work, and can one generator machine offer its share of the full load, which is 9,400 searches and 18,750 updates a second?
   Three servers and one generator answer that.
2. Does a shard of 38M listings get its co-occurrence file within 24 GB of disk? The run of the next question answers that too.
3. Do 40 machines of 8 cores with 500M listings sustain 37,500 searches and 75,000 updates a second within 50 ms, and where does the time go?
   One machine cannot answer, since the three copies take 660 GB, and a round waits for the slowest of 13 machines over a real network.

## The scripts and one generator

Release 0.5.0 on three servers with 2M listings. One generator offered 9,400 searches and 18,750 updates a second with 1.5 to 1.8 of its 8 cores.
Its sends were late by 10 to 27 ms at p99, and latency is counted from the intended time, so that delay is part of every figure below.

The hosts withheld 2.8 and 4.1 cores from two of the servers, whose nodes used only about 2 each. Most of that is probably the wait of an idle virtual CPU that was woken.
A traced search then took 28 ms in the middle half, of which the barrier of its query round was 12.5 and the execution 0.1.

## Result

**The rate is nearly reached, and the latency is far off.** Over 5 minutes, 9583dc94 answered 35,806 of 37,500 searches a second and refused 4.5%, against a goal of 0.1%.
The p99 was 465 ms for searches and 432 ms for writes. No write failed and no checked answer was wrong. The index then passed 5% of the naive model's comparisons, which is all that were made.

One run, on 40 shared AMD EPYC virtual machines of 8 cores and 32 GB in three zones, with heaps of 12 GB and four generators. 500M listings of 340 bytes lie in 13 shards of three copies, and one node is a spare.
Shares are of the 320 cores over the whole phase. Sending is the nodes' kernel time plus the test network's user-space tunnel.

| Phase | Took | Limit | 50% / 90% / last machine, s | Long tail, s | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Bulk load (3858d364) | 563 s | 16 s; 207 with this code | Not recorded; midway, one slow follower was 4M listings behind | | 32% | 11% | 1% | 13% for the host, and 44% idle while each request waits for its slowest shard | Slower machines: the three least idle had lost 2.6 to 2.7 cores |
| Merges (3858d364) | 192 s | 73 s with this code | 102 / 146 / 190 | 44 | 35% | 5% | 1% | 5% for the host, and 54% finished or in a serial step | The last two were among those three |
| Searches | **35,806 a second** | 350,000; 76,000 with this code | All run to the end | | 41% | 16% | 0% | 11% for the host, and 31% idle behind one shard | All three copies of one shard were on slow machines |

The load's limit is 3.5 µs for each copy of a listing, and a search's is 13 × (55 + 15) µs, as [for 0.5.0](full-size-of-release-050.md). "With this code" divides the nodes' CPU time over all cores.

| A traced search, mean ms | Total | Statistics | Tick | Query | Its slowest round trip | Of that: barrier / queue / execution / transit | Fetch |
|---|---|---|---|---|---|---|---|
| Middle half | 77 | 1 | 7 | 68 | 62 | 17 / 20 / 0.8 / 24 | 0.4 |
| Slowest 1% | 469 | 10 | 12 | 447 | 301 | 77 / 114 / 7 / 104 | 0.7 |

| CPU of a sub-request, µs | Query | Fetch | Term counts | Other work of the workers | Transport | Barrier | HTTP | Writes and indexing | Collector and compiler | Sum | The tunnel |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 20 s of profiles from 10 nodes, scaled to all nodes' CPU | 186 | 21 | 3 | 30 | 22 | 11 | 13 | 22 | 7 | 314 | 66 |

The goals are 75 µs for the query and the fetch, which took 207, and 25 for the workers' other work, the transport and the barrier, which took 63.
A frame had 14 items. 9% of the searches had a follow-up, 0.4% guessed their statistics wrongly, and 1.1% fetched counts first. The nodes that were inspected had their co-occurrence files.

### What stands in the way

1. **One shard set the pace.** Its three copies were the slowest of 56 of the slowest 57 traced searches, and made 99% of the shards' refusals. Their queues took 24 to 45 ms, and those of the other nodes 0.7 to 8.
   Two lost up to 4.4 cores to their hosts in bursts, and the refusals came in those bursts. The third spent 390 µs on a task where most spent about 200. The spare node had five idle cores meanwhile.
   Weights cannot help a shard whose copies are all slow, and the first cluster had such a shard too. The planner must separate slow machines, or give such a shard a search replica or fewer partitions.
2. **The bare network misses 50 ms by itself.** Before the nodes started, one round to 13 machines had a p99 of 48 and 76 ms on the median sender, in two runs with a tick of 8 ms, requests of 2 KB and replies of 12 KB.
   Those sizes are estimates of the product's. On the first cluster, with replies of 6 KB, it was 20 ms. A search takes that round and a barrier's round trip.
3. **The query costs 186 µs,** where `bench shard` measures 123 to 156. The search cache was full at 5.2 GB on every node, and the general executor's share of all CPU was 16%, after 9% in a profile of five nodes at 20,000 a second, 10 minutes earlier.
   Its lookups of cached rankings differed 40-fold between nodes. The probable cause is that the forward indexes of new segments no longer fit, which was not traced.
4. **A refusal of one shard wastes the work of twelve.** There is no credit, so at 45,000 a second the cluster answered 38,060.

At this cost, 159 such machines would answer about as many searches as these 40, since each again holds a third of one shard's traffic. That is a quarter of the target, and it is an extrapolation.

### Each step

Steps of 25 or 30 s with 75,000 updates a second, one run each. The hosts' steal changes from minute to minute, so a row says little by itself: the same cluster had a worse p99 at 10,000 than at 20,000.

| Build and set-up | Offered | Answered | Search p50 / p99, ms | Write p50 / p99, ms | CPU a search, ms |
|---|---|---|---|---|---|
| First cluster: a55e5b17, 14 shards, heaps of 14 GB | 10,000 | 9,594 | 111 / 301 | 95 / 214 | 10.2 |
| | 37,500, twice | 22,411; 22,551 | 214 / 1,147; 291 / 1,098 | 145 / 725; 258 / 672 | 6.1; 6.3 |
| The same machines: 7fb36800, heaps of 12 GB, CUBIC | 10,000, twice | 9,985; 9,960 | 44 / 137; 48 / 145 | 34 / 111; 39 / 130 | 8.7; 8.3 |
| | 20,000 | 19,476 | 91 / 334 | 50 / 219 | 6.2 |
| Second cluster: 9583dc94, 13 shards, clients on all nodes | 10,000 | 9,977 | 55 / 197 | 92 / 297 | 7.7 |
| | 20,000 | 19,952 | 37 / 116 | 35 / 114 | 5.5 |
| | 30,000 | 30,001 | 45 / 227 | 41 / 227 | 4.4 |
| | 37,500, twice | 37,352; 36,313 | 86 / 754; 131 / 823 | 59 / 553; 97 / 582 | 4.1 |
| The same, with clients only on ready nodes | 10,000 | 9,990 | 39 / 158 | 47 / 222 | 6.5 |
| | 20,000 | 20,005 | 55 / 987 | 60 / 750 | 4.6 |
| | 30,000 | 29,980 | 48 / 142 | 44 / 127 | 3.9 |
| | 37,500, twice | 37,480; 37,486 | 61 / 250; 53 / 420 | 49 / 143; 40 / 334 | 3.8; 3.7 |
| | 45,000 | 38,060 | 178 / 705 | 90 / 438 | 4.2 |
| | 37,500 for 300 s | 35,806 | 86 / 465 | 59 / 432 | 4.2 |

### What the first cluster showed

| Finding | Change | On the second cluster |
|---|---|---|
| The load took 1,114 s. One follower with 4.2 stolen cores held its leader, and so every request. | A slow follower applies a load later, and the generators keep three times as many requests in flight. The two were not measured apart. | 563 s |
| 40 nodes made 14 shards, two of them on a ring of four nodes. Two of those nodes held 46M listings, served twice the sub-requests, and were among those that refused searches. | [A ring is a last resort](placement.md) | 13 shards and a spare |
| 67% of the searches had a follow-up, because a reply omitted sources that were not in the page cache | [Replies read them](frames.md) | 5 to 9% |
| The files exceeded the page cache, with 35,000 major faults a second | [The indexes' budget respects memory](cooccurrence-budget.md), and heaps are 12 GB | 84 a second |
| 7% of the searches counted their terms first, which took 125 ms in the slowest 1% | [Nodes share hints](guessed-statistics.md), and a new word needs no barrier | 1 to 3%, and 10 ms |

A wrong guess: the machines use BBR, with congestion windows as small as 4 segments, and the second set-up was much faster with CUBIC. But one slow machine had recovered meanwhile, and the build had changed.
On the bare network, with a tick of 3 ms beside the idle nodes, a round's p99 was 54 and 160 ms with BBR, and 47 and 274 with CUBIC. The second cluster kept BBR.

`report-run` undercounts the search threads, probably because a worker that overruns is replaced between two samples. The figures above use the processes' CPU time.
