# Fan-out and exact cover

## Problem

Every search touches every shard, and must cover each partition exactly once (I6) while partitions move
and generations open, with a cluster map that may be many versions old. At 160 nodes a node serves 50,000
sub-requests a second, so the overhead of one has a budget of 10 µs.

## One mechanism for all reads

Searches, GETs, the statistics round and the statistics build all need the same barrier, cover, failover and
cancellation. They share `FanOut` and `ReadServer`, and differ only in the function applied to a snapshot. A
GET is a read of one slot in every generation.

The unit is a *claim*: some partitions and the shard believed to own them. Open claims are disjoint, and a
claim is settled once. That is the whole argument for exactness, and it holds with hedges, because accepting a
reply abandons every other request that shares a claim with it.

A reply lists exceptions, not the partitions it covered. The usual reply is then two bytes for each shard, and
the replica recognises the usual request by one array comparison against an answer cached by the identity of its
partition table.

### A search during a cutover

Between `FENCE` and `ACTIVATE` no shard owns the partition. Waiting would tie search latency to two log commits,
and to an election if a leader dies in between. Instead the coordinator asks the target, and if the target has
not activated that epoch, returns to the source with a permit. The target's barrier began after the search did,
so no write can have been acknowledged there before the search. This costs two extra round trips and never
waits. The alternative, in which the source itself checks with the target, saves one of them but needs a
second protocol.

### Releasing snapshots

A node keeps its snapshots from the query to the fetch. Of 53 nodes at most 10 have a hit on a page of 10, so a
release message to each of the others would nearly double the messages. Releases ride on the next sub-request
to that node, and a 2 s lease covers a coordinator that is idle or dead. A search that outlives a lease
searches that node's shards again, with a long one.

## Bugs that the tests found

| Symptom | Cause |
|---|---|
| One replica of three was never chosen | Ties were broken by a counter that advanced in step with the number of shards. It is now hashed. |
| A read failed although all nodes were up, with 1% message loss | A claim is never sent twice to one node, so three lost messages exhausted it. A request that the node does not know is now given up after a second. |
| The simulation, with duplicated messages, fetched the wrong documents | A late copy of a query pinned newer snapshots under the same id. The fetch now names the execution whose hits it holds. |
| One 429 in a few thousand searches on an idle cluster | A reply set "overloaded until" to its own time to clear it, and a search that had read the clock just before saw that as the future. The simulation has one thread and could not find this; the first real run did. |

## Cost of a sub-request

`bin/test --long SubRequestCostIT` sends 50,000 sub-requests a second to one of three nodes, each for 10 hits from a
tiny shard. The overhead is the CPU time of all three processes, collector and compiler included, less that of the
search tasks (3 µs each, with parsing).

| Version | µs of overhead, three runs | Cores |
|---|---|---|
| First | 38.5, 30.1, 25.7 | 5 a node, contended |
| CPU time sampled | 22.7, 26.2, 26.2 | The same |
| Fewer wake-ups | 22.4, 15.8, 14.5 | The same |
| The same code, longer warm-up | 17.1, 18.2, 15.2 | 2 a node, exclusive |

The node keeps up, but the budget of 10 µs is missed. In the profile of the third row the transport thread has 29% of
the serving node's CPU (decoding, the barrier, and a send for every few replies), completing and encoding replies 14%,
the barrier's timer 6%, collection 8% and compilation 16%. The next step would be to hold replies for some tens of
microseconds so that they share a system call. It was not tried, since real sub-requests take 20 times longer than
these and arrive from many coordinators, on separate connections.

In the main job, where one local shard holds the index, the code of this layer is about 3% of a node's CPU, spread
thinly; the largest single item is the statistics lookup, at 0.6%. A local read used to set a transport timer, which
woke an event loop for each search, and now relies on the watchdog's deadline.

## One owner, and repeats of one node

The first coordinator raced up to eight whole runs for one future, under locks. An undecided count or a slow fetch
started another run, which happened to 1 to 19% of wide searches. The count was often undecided after a rollover,
because its limit was shared by partitions and the new ones were empty.

A search now belongs to its `ReadScope`, which runs one task at a time on whichever thread finds it idle. A fixed thread
was rejected: replies arrive on the transport's threads, and a hand-off costs a wake-up. One timer was missed in that
change, and the fault test found it as a `ConcurrentModificationException`. The fan-out now checks its owner.

## Asking each shard for less

A result carries a *cutoff*: the hit up to which it is complete. A limit on the hits and a threshold both produce one,
so one comparison with the last merged hit verifies both. Shares follow document counts.

| Choice | Reason |
|---|---|
| The hit limit allows a repeat in at most 5% of searches | Measured: 2.1 to 2.8% at 16 shards, counts included |
| The count limit is the even share plus three standard deviations | Only a total just below the limit is then undecided |
| The threshold comes from a first wave | A threshold from an earlier equal search was not built. It needs equal filters too, on the same one of 160 coordinators, and those searches have cached rankings already. |
| Documents come with the query's reply if at most 24 KB is wasted for each fetch message saved | See below. The first guess was 12 KB. |

## 48 machines

3 cores each, 16 shards, 12M listings, 5,000 searches and 10,000 updates a second. Traffic passed through a user-space
tunnel with a round trip of 3 ms or more. The variants ran in one cluster for 12 s each, once, in this order. Latency
drifted between periods, as the first and last rows show. Compact plans and polling came later.

| Variant | p50 / p99, ms | CPU a search, ms | Of which query and fetch |
|---|---|---|---|
| Default | 22 / 45 | 7.20 | 2.91 |
| Eight barrier rounds in a round trip, as before | 35 / 111 | 7.43 | 2.94 |
| One round in a round trip | 35 / 121 | 7.15 | 2.87 |
| Two waves and a fetch, forced on these small shards | 51 / 101 | 7.29 | 2.56 |
| A fetch in place of documents with the reply | 36 / 78 | 7.38 | 2.76 |
| Default | 28 / 56 | 7.24 | 2.98 |
| Default at 9,000 a second | 49 / 103 | 5.10 | 2.43 |

- Outside query and fetch that is 267 µs a sub-request, and 167 at the higher rate. The expectation was that removing
  the fetch round would save a third. It saved 2%, and a third of the latency.
- The transport thread was 33% of a node: 11% handling frames, 9% sending, and the rest mostly sleeping and waking.
  Parsing and compiling the request again was 6%, far more than in a loop, because its code is out of the caches.
- The tunnel used about 1.05 cores of each machine, and the node 0.77.
- The slowest sub-request of a median search took 18.5 ms: 9.4 in the barrier, 0.8 in the queue, 0.2 searching.
  Searches over 100 ms occurred in the first two minutes of traffic, in the queues of six nodes.
- Hedges were 14 for every 100 searches once the nodes were warm, against 36 to 47 before.

### Not built

| Option | Estimate |
|---|---|
| Send the sub-request through a second voter, which adds its applied index | Saves half a round trip. It adds an unshared message where rounds are shared by four reads or more, and doubles the nodes whose pause stalls a search. |
| Relay nodes, each batching for seven shards | At 56 shards and 10,000 searches a second, 45 messages in place of 112, for about 7% of the CPU. It adds a round trip to each wave. |
| Search during the barrier | Hides 0.2 ms of 9. |

## Compact plans

`CompactSearch` encodes the plan of an ordinary search. A search qualifies if decoding its options gives an equal
request, so a new option falls back to JSON by itself. A cache of compiled requests on each node was not built: few
requests are equal in their filters too.

## Where the rest goes

A profile of six of twelve virtual machines, with 4 shards and 1,667 sub-requests a second on each, before the present polling:

| Threads | µs a sub-request | Of which in the kernel |
|---|---|---|
| Query and fetch | 220 | |
| Transport | 155 | 85 |
| HTTP, parsing and compiling, which do not grow with the shards | 90 | 35 |
| A merge that was running | 75 | 10 |
| The JIT compiler, three minutes after the start | 50 | 10 |
| The log and applying | 45 | 20 |
| Workers waking, and encoding replies | 40 | |

The system calls that send and receive take 35 µs, and sleeping and waking 50. Heartbeats take under 1. Interrupts, which the test network causes,
add about 75 over all rows. The Java code has no large item, and costs several times what it does at 50,000 sub-requests a second, probably because it
runs from cold caches.

So the floor at this rate is about 50 µs for a request and its reply, and the writes add 45. A connection carries 35 requests a second at 48 nodes, so waiting
batches nothing. Only fewer, busier connections would lower that floor. Forwarding whole searches to a few coordinators would do it, for
another round trip and a second protocol of hedges. It was not built.

With the present polling, on 48 machines of 4 cores with 16 shards and 6M listings, in this order:

| Searches a second | Seconds | p50 / p99, ms | CPU a search, ms | Outside query and fetch, µs a sub-request |
|---|---|---|---|---|
| 5,000 | 12 | 24 / 53 | 7.31 | 278 |
| 9,000 | 12 | 30 / 61 | 5.61 | 201 |
| 5,000 | 12 | 23 / 43 | 6.80 | 246 |
| 9,000 | 12 | 27 / 57 | 5.12 | 168 |
| 5,000 | 300 | 23 / 120 | 6.42 | 223 |

The estimate had been 150 to 190 µs at 5,000. The short periods are no better than the earlier 267 and 167, so polling and compact plans show little gain on this
network. The last run's generators started cold and fell behind. This cluster was not profiled.

## The coordinator on one shard

This layer took about 5% of a node in a profile at 1,100 to 1,500 searches a second, without compiling, the barrier and rendering. The statistics lookup
fell from 0.9% to 0.5% with a cache of term indexes. The cost estimate spent 0.4% in streams, which are gone, and a trace is now built only for a profile.
