# Aggregators for write batches

## Problem

At full size, 3,000 bulks a second each have about two updates for each of 45 shards. Those 134,000 batches and their replies were a quarter of the cluster's messages, and
[a message costs as much as a whole sub-request](cost-of-a-message.md). A leader sent and received 5,200 a second. Without updates, the same searches had a p50 of 36 ms in place of 86.

We had [rejected relays](write-latency.md#messages-at-full-size) for saving only 2% of the CPU. That was wrong: it assumed 33 µs in the tunnel for each end, and ignored that a tunnel near its limit delays every message of its node.

## Options

Calculated for 160 nodes, 52 shards and a tick of 10 ms. Each request also has a reply.

| Option | Requests a second | Through the busiest node | Verdict |
|---|---|---|---|
| Directly | 134,000 | 2,600 | |
| Each coordinator waits for a tick | About 122,000 | 2,300 | A node has 19 bulks a second, so a tick rarely holds two. |
| 4 aggregators, each for all shards | 24,000 | 5,950 | Those nodes would be the slowest of every search. |
| 7 aggregators, each for 8 shards | 26,000 | 3,700 | The same, and each is a single point of delay. |
| **A grid of 7 by 3** | 37,000 | 1,750 | Chosen. |
| A grid of 13 by 4 | 60,000 | 1,150 | |
| Batches travel in the searches' frames | Few | | Most nodes send no frames, a frame goes to any replica, and a write would wait for a tick in each direction. |

## Design

- **An aggregator forwards batches unchanged,** and at most once. Sessions, retries and refusals stay between the coordinator and the shard's log, so nothing had to be added for I3 and I4.
  Merging the batches into a session of the aggregator would have saved a few bytes, and lost exactly-once at its crash.
- **The leader decides.** A coordinator cannot tell whether others write too. An idle cluster, and any with under 32 nodes, sends the same messages as before.
- **Ticks are aligned to the wall clock.** A bulk waits for its slowest shard, so with independent ticks it waits for nearly a whole tick on the aggregator and another on the leader.
  With aligned ones it waits for half a tick, and for 3 ms in which the leader collects the three columns. Directly, it waited for nearly 10 ms on some leader. Wrong clocks cost that gain, and nothing else.
- **Failures use the existing retry,** which goes directly. The timeouts on this route are 400 and 600 ms, so no second hedging mechanism is needed.

## Results

Counted in the simulation, with 160 nodes, 52 shards, and hops of 1 to 2 ms:

    bin/test --long 'WriteAggregationScenarioTest#aggregatorsServeOnlyAHighRate' -Dkavra.node.count=160 -Dkavra.shard.count=52 -Dkavra.bulk.size=100 -Dkavra.bulk.rate=3000

Requests with batches fell from 133,500 to 36,800 a second. A bulk then took 18 ms at the median, and at most 23. The simulation does not charge for messages, so it shows no gain in latency.

On real processes, 39 nodes shared 28 cores of one AMD EPYC virtual machine, with 13 shards of three copies, 200,000 listings and 150,000 updates a second in bulks of 100. Three runs alternated, each with three steps of 8 s.
The nodes were cold and short of CPU, and loopback has no tunnel, so this shows that the route works under stress, and little about its gain at full size. The later build has that hour's other changes too.

| | 3607fa6d | 9463e486 |
|---|---|---|
| Write p50, ms | 89 to 168 | 54 to 136 |
| Write p99, ms | 249 to 586 | 173 to 381 |
| CPU for an update, µs | 134 to 149 | 129 to 143 |

A single batch took longer there, 48 to 80 ms against 29 to 37, because it waits for the slowest shard of its request and for an aggregator with under one core. Its bulk waits for that shard anyway.

`RandomRun` passes with aggregators forced, and so did `FaultToleranceIT` with 20 faults (`-Dfaults.write.aggregation=always`).
