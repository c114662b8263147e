# Frames: a search as one batched round

## The problem

At full size, release 0.5.0 made 117 sub-requests in three rounds for a search, which took 175 ms. Its slowest query ran for 0.2 ms.
A serving node spent 92 µs on a sub-request outside counting, query and fetch, with no dominant part. The test network saturated between
13,000 and 26,000 messages a second for each sender, and its tunnel took CPU time for every packet.

## Options

| Option | Result |
|---|---|
| A tick in front of the existing sub-requests | Gained 5% in a prototype. Packets are shared, and nothing else. |
| A separate fast path: one task for a frame, merging into primitive arrays, and a fallback for every exception | 13 to 15 µs a sub-request in a prototype with 7.5 searches a frame, against 37 with one. It had no writes, memory accounts, time slices or hedges. |
| **A frame is an ordinary read whose body is a list of queries** | Chosen |

The fast path would have needed its own hedging, failover, redirects, fences, leases, schema epochs and crash limits, which is where the
bugs of earlier releases were. As an ordinary read, a frame gets all of those from one `FanOut` and one `ReadServer`, at the cost of one search.

## The design

- **Sending** (`FrameBatcher`, `FrameRead`). A frame has a `ReadScope` of its own. It is sealed after all its searches began, and its barrier begins after it
  arrives, so I5 holds. Each search takes its item from the replies that the frame accepted, so it has the frame's exact cover (I6).
  The snapshots stay pinned until the last search ends. Items are encoded once for all peers. Only one in eight has its JSON, for the samples that warm other nodes up.
- **Ids.** Request ids are multiples of 64, and the 63 ids after that of a frame name its items. So fetches, probes and releases use the
  existing messages, and a node registers one read for a frame.
- **Serving** (`FrameExecution`). One barrier, snapshot, cover and reply serve the frame. Each item has its own memory account and task.
- **Slow items** are left out of the reply and keep running. A follow-up asks for the result, and races a search of another replica like any fetch.
  Results beyond 256 KB take the same way, so a large reply is charged to its own search.
- **Failures.** An item that fails on one replica only is searched again alone. A node that sheds only costly shapes refuses those items, and serves the rest.
  A search inherits the nodes that exited during its frame, so a fatal one still ends at most two. The others are usually answered before the second exits, and otherwise [sent again](bug-crash-spreads.md#wide-searches) if their shapes are familiar.

### One task for each item

The plan was one task for a frame. A task for each item keeps the cost levels, the measured cost of each shape, the overrun monitor and
parallel execution exactly as they were. With one task, an item that does not yield would hold up all others, and a flood of costly shapes would be invisible to admission.
In a profile of a node with 1M listings, the scheduler's own code was 1.3 units beside 14.2 for the leaf search.
On 40 machines with 36M listings a shard, all of a worker's time outside the tasks' work was 6% of the node, against 42% for the leaf search.
Merging was under 1% of a coordinator, so it still uses objects.

### The tick

A tick that is derived from the arrival rate collapses under a few closed-loop clients: each wait lowers the rate, which lengthens the tick. So the batcher is
clocked by its replies, like Nagle's algorithm. A search leaves at once if the previous batch has ended, and a batch of one is sent as a plain query.

| Bound | Reason |
|---|---|
| At least 0.3 ms for each shard, while searches wait | A fast network would otherwise keep frames small until the CPU is full |
| At most 8 ms, unless the first bound is higher | A slow search must not hold up later ones |
| A quarter of the median round, from 32 ms on and up to 20 ms | At 10,000 searches a second on 40 machines, a frame had 2 items and a round took 68 ms. The slow machines spent four fifths of their CPU time outside the search workers. |

### No probe for a threshold

Frames replace the first wave, which cost a round trip. The plan was to get its threshold from a search of the coordinator's own replica during the tick.
With the flat executor a threshold gains nothing, since that already visits the best candidates first. So the probe was not built.
The table has the mean CPU µs of 24,000 searches of the main mix on a shard of 38M listings, in two warm passes on a busy machine. A hit of the same shard stood for the threshold.

| As one of | Without a threshold | With it | The probe itself, once for each search |
|---|---|---|---|
| 14 shards | 98; 113 | 103; 103 | 77; 73 |
| 53 shards | 90; 95 | 91; 98 | 70; 73 |

By the binomial distribution, a threshold would still cut the documents of a reply by about a quarter, and make 5 to 10% more searches fetch.

## What was wrong at first

| Found | Change |
|---|---|
| On 12 nodes with 2M listings, 30% of the searches counted first, because small counts are not rounded. Those unbatched rounds were 60% of the sub-requests. | A counting round is an item in the frames of queries (`FramedCount`) |
| On 40 machines whose page cache lacked 15% of the files, 67% of the searches fetched. A reply stopped at its first uncached document. Follow-ups were 57,000 of 90,000 messages a second, and `mincore` 3.4% of the CPU time. | A reply reads its candidates from the disk, unless 24 batches are pending there. That is about three times the reads. |
| An item was deferred after 4 ms without progress, which a stolen core or a disk read also causes | After 3 ms only if it has needed three time slices, and otherwise after 16 ms |
| An admitted item was dropped after 50 ms in the queue, which failed a search that 13 other shards had run | It waits for up to 250 ms |
| A wide read preferred its fixed replica even to the coordinator's own. The first wave had hidden that. | The coordinator's own replica is the usual one |

## Results

Twelve nodes of 2 cores and 4 shards on one otherwise idle 32-core AMD EPYC virtual machine, with 2M listings and two updates for each search. The builds with frames also have
live counts and the flat executor, so the gain is not that of frames alone. Each row has three runs. The first four alternated, in steps of 7 s after a warm-up of 40 s. The last three followed later, in steps of 10 s after 80 s.

    bin/kavra bench small --nodes 12 --cores 0-23 --load-cores 24-31 --heap 4g --listings 2000000 --description-percent 10 \
        --index-setting index.number_of_replicas=2 --seed 1 --connections 4096 --skip-model --warm-up-seconds 80 --rate 15000,20000,25000 --seconds 10

| Build | Offered a second | Answered | p99, ms | CPU a search, µs |
|---|---|---|---|---|
| 0.5.0 | 8,000 | All | 28; 51; 28 | 1,844 to 2,005 |
| Frames, with unbatched counting rounds | 10,000 | All | 29; 34; 31 | 1,202 to 1,389 |
| | 15,000 | 13,784 to 14,650 | 90; 92; 73 | 1,358 to 1,433 |
| | 20,000 | 18,673 to 19,494 | 96; 1,729; 92 | 1,090 to 1,186 |
| With counts in frames, and the other changes above | 15,000 | All | 39; 44; 54 | 1,132 to 1,162 |
| | 20,000 | 17,996 to 19,728 | 116; 140; 98 | 1,083 to 1,217 |
| | 25,000 | 15,985 to 17,958 | 130; 166; 156 | 1,265 to 1,413 |

In the last runs, warm-ups included, a frame had 8.7 items, 3.5% of the searches had a follow-up, 6% guessed wrongly and 25% counted first. The last two are high because the index is small.
The JIT compiler used 540 to 580 s of CPU time, and the transport threads about 370 µs for each search, including replication and barriers.

On 40 machines, those changes took the searches with a follow-up from between 56 and 67% to 5%.

The aim of 25 µs a sub-request outside the leaf search is **missed**. On 40 machines, before the changes against follow-ups, the CPU profile of 14 shards gave about 73 µs: 27 on the workers,
31 in the transport threads and 15 in the barrier's. On the workers, decoding the plan took 5 µs, encoding the reply 4, and reading the CPU clock 3. In the transport threads, system calls took a third.

## 53 shards and 159 coordinators

At 150,000 searches a second, a node coordinates 943 and serves 50,000 sub-requests. On 40 machines the tunnel took 0.74 to 0.91 cores whether a node coordinated 200 or 1,100 searches
a second, with five times the bytes. So it is paid by message. The counts are estimates, except that `WideClusterTest` checks the first row at this shape.

| Messages that a node sends each second | Before | Now | Change |
|---|---|---|---|
| Frames, and as many replies | 4,200 to 6,600 | At most 3,300 | The bound of 0.3 ms for each shard was cut off at 8 ms. It now gives 16 ms, and 15 searches a frame. |
| Refreshes of hints, and as many replies | 2,500 while 5% of the searches have a new word | At most 500 | A rate limit. The other searches count in frames. |
| Barrier questions and answers | 1,300 | 1,300 | None: a round every 3 ms already serves ten frames |
| Batches of hints | 200 | 200 | None |
| Follow-ups | About 100 | Fewer | A long item is awaited for as long as the barrier took, before it is deferred. An extension fetches the page in the same round trip. |

A reply has 3 to 5 documents for each search, so a node sends and receives about 75 MB a second, of which an eighth reaches a page. Three ways to cut that were rejected by calculation.
One document less makes 27 to 45% of the searches fetch. A threshold from the coordinator's own replica saves 30%, and costs a 54th leaf search.
Forwarding searches to fewer coordinators adds a round trip, and gives those three times the bytes.

The last rejection was wrong, and [forwarding](forwarding.md) has replaced it. At full size and 30,000 searches a second, 54 coordinators gave a p50 / p99 of 46 / 100 ms, and all 160 gave 86 / 301, a minute earlier and with colder caches.
Below about 60,000 a second, each of 160 nodes sends a frame in every tick with only a few searches in it. The guess that bytes hardly count was too simple as well: the tunnel cuts a reply into packets of 1,400 bytes.
In profiles of 11 nodes at the peak, the leaf search was 53% of a node's CPU time and the fetch 6%. The rest of the workers' time was 16%, the transport 9.5% and the barrier's thread 3.5%.
In [the warm run](full-size-with-frames.md) that rest was 66 µs a sub-request, so the aim of 25 is still missed. 14% of the searches had a follow-up, mostly for a deferred item.

## Storefront pages and idle requests

Twelve nodes of 2 cores and 4 shards, with 500,000 listings and two updates for each search. The builds alternated on a 32-core AMD EPYC virtual machine whose host was busy, most of all in the first pair.
Cells are p50 / p99 in ms of three runs of 5 s.

    bin/kavra bench small --home BUILD --nodes 12 --cores 0-23 --load-cores 24-31 --heap 4g --listings 500000 --description-percent 10 \
        --index-setting index.number_of_replicas=2 --seed 1 --skip-model --variant storefront,main --warm-up-seconds 25 --rate 2000,2000,500,25 --seconds 5

| Traffic, searches a second | 0.5.0 | 428913ea |
|---|---|---|
| Main job, 25 | 2.8 / 7.8; 2.8 / 9.9; 2.8 / 5.4 | 2.6 / 5.1; 2.7 / 7.2; 2.6 / 6.0 |
| Main job, 500 | 2.6 / 8.6; 2.3 / 8.8; 2.4 / 8.7 | 2.9 / 11; 2.5 / 9.9; 2.2 / 8.9 |
| Storefront, 25 | 4.4 / 19; 4.2 / 15; 4.2 / 13 | 3.8 / 13; 3.7 / 10; 3.7 / 13 |
| Storefront, 500 | 7.2 / 29; 5.0 / 18; 4.9 / 20 | 7.7 / 37; 4.5 / 17; 4.7 / 21 |
| Storefront, 2,000, second step | 85 / 369; 40 / 165; 28 / 127 | 156 / 864; 30 / 122; 28 / 133 |

An idle request is no slower, and storefront pages are equal within the noise. The first pair refused 11 to 13% at 2,000 a second.
One thing got worse: when the main job followed the storefront, its first 5 s had a p99 of 35 to 106 ms, against 23 to 37, and all three runs refused searches (409 in one of them).
They took 6.3 to 6.9 ms of CPU a search, against 4.4 to 4.9. The probable cause is that the flat executor was still cold.

## One shard

A profile of one node of 3 cores, with 500,000 listings and full descriptions, at its peak on a busy machine: the general executor took 25% of the CPU time, the HTTP threads 17%, writes and indexing 15%,
the fetch 13%, the flat executor 7%, and merging and rendering 7%. Without HTTP and the fetch, the rate would rise 1.4 times, so they do not explain the distance to 20 times OpenSearch's.

## What remains


- Pages with highlights or `from` share frames, but always fetch. Highlighting a candidate that misses the page is costly, and can fail the search.

## Tests

`FrameTest` covers slow, failed, refused, cancelled and hedged items, and moves. `FrameScenarioTest` runs bursts under random faults with the invariant checkers, and counts
the round trips, messages and tasks of a search of 13 shards.
