# Write batching

## Problem

A log entry has a fixed cost, whatever its size: 2.0 to 2.4 ms of CPU over three replicas with Ratis, and 0.9 to 1.2 ms with the built-in log. The main job has 52,000 updates a second and about 0.8 of a core for the log, and the price target is 500,000 a second. So hundreds of writes must share an entry, without making a lone write wait.

## Roofline for a price update

At 500,000 a second, 12 cores give 24 µs for each update. The whole path measured 10 to 11 µs, so total CPU is not the limit. The limit is that each replica applies its log on one thread, which has 2 µs for each update.

| Thread, at about 450,000 a second | Cores, 3 nodes together |
|---|---|
| Shard writers, one on each node | 2.60 |
| HTTP: parsing the bulk, validating, rendering | 1.48 |
| Write coordinators | 0.51 |
| Transport | 0.38 |
| Log writers | 0.38 |

On the writer, 89% was the engine, mostly cache misses in the id lookup, 6% decoding, and about 3% routing and retry state. That is why the retry state has one entry for each batch, why the coordinator parses a price update once and logs its column values, and why the leader copies batches into an entry without decoding them.

## Design

There are two levels. A coordinator sends one batch to each shard for all requests of the last millisecond. The leader puts all batches that wait into one entry.

| Waiting bytes | Entries in flight |
|---|---|
| Under 32 KB | 1, and at least 5 ms apart if writes overlap |
| 32 KB or more | 2 |
| A full entry of 512 KB | 6 |

Since release 0.6.0, small entries [do not wait for those in flight](write-latency.md).

A limit on batches in flight at the coordinator was considered and not built. It puts a second queue of one commit latency in front of the leader's.

## Each change by itself

Three nodes on 12 cores, 2M listings, three copies, Ratis. The settings were switched in the running nodes, alternately. Other work shared the disk, which shows in the p99 of both settings.

**Entries at least 5 ms apart.** 52,000 price updates a second in bulks of 100, 6 s a run.

| Minimum interval | Server cores | p50, ms | p99, ms |
|---|---|---|---|
| 0 | 2.1, 1.9, 2.1 | 5.6, 5.6, 5.9 | 24, 24, 21 |
| 5 ms | 1.5, 1.8, 1.7 | 8.2, 8.0, 8.5 | 410, 88, 21 |

It saves 0.4 of a core for 2.5 ms of median latency. The two long tails fell into the 5 ms runs. An interval cannot delay a write by more than its length, and a bulk load was running on the same disk, but the cause was not proven. The interval applies only after an entry that had several batches or left some waiting, so a single sequential client never pays it.

**One wake-up of the coordinator in each millisecond.** At first every request woke the coordinator's thread, and the delay was applied after routing. A profile of single-document requests showed 7 µs a request on that thread. 30,000 single-document requests a second, 5 s a run:

| Batch delay | CPU a request, µs | p50, ms |
|---|---|---|
| 0 | 153, 151, 156 | 8.3, 8.3, 7.3 |
| 1 ms | 143, 163, 128 | 8.4, 8.4, 7.7 |

The median gain is 10 µs, but it is within the noise of background merges. The change stayed because it also removed a timer and a byte count from each shard's channel.

**Six full entries in flight.** With two, a bulk load left a third of the cores idle, because sending, syncing and applying did not overlap.

## The price target

Three nodes on 12 cores, 2M listings, three copies, bulks of 100, 7 s a step. A bulk load of another cluster used the same disk during both series.

| Offered a second | One shard, Ratis: accepted, p50 / p99 in ms | Two shards on the same nodes, built-in log |
|---|---|---|
| 300,000 | 302,000, 15 / 57 | |
| 400,000 | 396,000, 37 / 261 | 392,000, 11 / 100 |
| 500,000 | 498,000, 313 / 705 | 500,000, 12 / 59; 499,000, 11 / 43; 497,000, 12 / 71 |
| 600,000 and 650,000 | 586,000, saturated | 646,000, 26 / 295 |
| 800,000 | | 796,000, 60 / 185 |

One shard saturates its writer threads near 500,000 a second with more than half of the cores idle. A second shard gives each node a second writer and reaches the rate, but p99 was within 50 ms in one run of three. The planner does not choose this, because a second shard makes every search dearer. At 300,000 a second, p99 is about 20 ms in most seconds and about 200 ms in one of ten. That is roughly the period of checkpoints, but the cause was not confirmed.

Single-document requests in the mix of the main job, on the two shards: 40,000 a second with p99 23 ms, 60,000 with 160 ms, and saturation near 87,000.

## Overload

The first limit was 32 MB of pending writes on each node. It bounds memory, but at three times peak the queue was seconds long, and with 1,024 connections the clients ran out before any 429. Admission now also refuses when more than 128 requests are pending and they have taken over 250 ms for a second. A bulk request is refused before it is parsed. The two changes were measured only together.

Two runs at 1.5 and 2 million price updates a second are not reported: the load generator fell 4 to 8 s behind, so their rates mean little. The mix of the main job has a lower peak and can be overloaded. Three nodes with 2 GB heaps on 6 cores, 1M listings, 10 s a step:

| Offered a second | Accepted | p50 / p99, ms |
|---|---|---|
| 75,000, the highest step that held p99 within 50 ms | 75,000 | 10 / 43 |
| 75,000, just before the overload | 74,000 | 13 / 118 |
| 240,000 | 128,000; 140,000; 179,000 | 381 / 819; 399 / 774; 309 / 500 |
| 75,000, afterwards | 76,000 | 14 / 79; p99 25 in the first second |

The excess got 429 and nothing else, no node ran out of memory, and no leader changed. The indexing backlog grew in two of the three steps, so the accepted rate would fall once the write buffer is full; that state was not reached. The benchmark pauses between steps, so the recovery time is not measured exactly.
