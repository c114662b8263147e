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
to that node, and a 2 s lease covers a coordinator that is idle or dead. A search that outlives its lease runs
again with a long one.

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
