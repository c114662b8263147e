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

