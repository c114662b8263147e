# Three round trips for a two-wave search

A [first wave on the coordinator](quarter-size.md#a-search-of-13-shards) later made them two.

## Problem

A two-wave search took five round trips in sequence: the first wave and its barrier, the second wave and its barrier, and the fetch.
Waves also needed 16 shards, and the target layout has 13. Without waves, a top 20 over 13 large shards sends about 10 fetches
besides its 13 queries, and no shard gets a threshold.

## The second wave's barriers

A barrier round must begin after its search did. It need not begin after the second wave's request arrives.

| Option | Verdict |
|---|---|
| A message to each replica of the second wave, at the start | 11 more messages for each search, beside 26. |
| The coordinator asks the voters, and sends the index with the request | Every voter answers the rounds of every coordinator, and the replica must check that the voters have not changed. Not built. |
| The request carries its search's age, and the replica uses any younger round | Rests on the rates of two clocks. Not built. |
| **The replica uses the barrier of any later request of the same coordinator** | Chosen. |

A coordinator draws request ids from one counter, and draws one when it plans the second wave. A request with a later id was sent after that, and
its barrier began later still. So a replica remembers one number for each coordinator: the id whose barrier passed last (`BarrierTracker`). If that
lies between the planning id and the request's own, the request does not wait. Otherwise it waits for its own barrier, as before. The upper bound
excludes the ids of the coordinator's previous process, which start at a random 64-bit value.

In the target layout a connection carries 1,250 requests a second, so another search nearly always starts the barrier. If the first wave is still
running after 2 ms and none has, the watchdog sends `read.start_barrier`. In the simulation, at 4,000 searches a second, that is under one message for
ten requests.

Only the first requests of the wave may use an earlier barrier. One that follows a redirect needs the state that the redirect implies. `RetentionCheck`
dates the wave's snapshots from the planning.

## The fetch

The first wave now returns its documents with its hits. Fetching only the likely ones during the second wave would save about 6 documents for
four messages, and a follow-up that races with the replacement of its result. It was not built.

The second wave returned documents up to the expected end of the page, which by the binomial distribution is too few for a third of the searches. It now goes up to
the rank that is too few for at most a tenth. By calculation a top 20 over 13 shards then reads about 45 documents instead of 20, and saves 10 requests and
their replies. That pays only while sources are cached: [a read from the disk](source-reads.md) costs tens of microseconds of CPU. The first version
overlooked that. A node now stops at its first candidate that the page cache lacks, so the disk reads only the page, in a fourth round trip. This was not timed.

## Measured

`RoundTripIT`: 13 processes on 3 cores of a busy machine, 13 shards, 10 ms on every link each way, three periods of 100 searches in one run each.

| | p50, ms | p90, ms | p50 without the delay |
|---|---|---|---|
| Release 0.3.0 | 119.7 / 120.4 / 119.3 | 128.3 / 127.3 / 126.2 | 17.7 |
| Now | 68.2 / 69.8 / 69.7 | 72.9 / 88.9 / 74.0 | 9.6 |

`WaveScenarioTest` counts four round trips with the change to the fetch alone, and three with both. With the check of the ids removed, the simulation's
freshness checker fails at the fifth seed (`DeliberateBugTest`).

Six processes on 3 cores, with 13 shards and forced waves, served 100 searches a second while three nodes in turn were paused, and then killed. None of
about 11,000 searches failed, and the worst window had a p99 of 115 ms.

### CPU

`bin/measure-fan-out`, one run: 39 unpinned nodes with four workers each on 32 cores, 13 shards of 20,000 listings, and the benchmark's searches without updates.

| Coordinators | Searches a second | Transport threads, µs a search | HTTP threads | Compiler threads |
|---|---|---|---|---|
| 2 | 5,000 | 1,290 | 176 | 177 |
| 2 | 7,500 | 1,059, 1,034 | 175, 174 | 99, 55 |
| 4 | 15,000 | 529 | 143 | 32 |

The last two rows have the target's rate on each coordinator and each connection, and a twentieth and a tenth of it on each serving node. In both the transport
threads take 0.2 cores a node, so their cost is the poll and the barrier round of each millisecond, not the messages.

Decoding plans and encoding replies on the workers is not in the table. That run summed live threads, and workers exit when a search overruns, so one
period came out negative. The script now reads the process's total. [Another profile](node-benchmark.md) gives 15 µs a sub-request, or 0.2 ms a search. The
previous code was not measured in this way, so no gain in CPU is claimed.
