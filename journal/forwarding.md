# Forwarding searches to a few coordinators

## The problem

At [full size](full-size-with-frames.md), each of 160 nodes sent a frame to each of 52 shards in every tick: 510,000 sub-requests a second, with 5.7 searches in each.
A [message costs about 140 µs](cost-of-a-message.md) on that network, and a byte 2 to 5 ns, as long as a node stays under about 30 MB/s.
A reply also carried 3.4 documents for each search, of which 0.5 reached the page. At 150,000 searches a second that is 63 MB/s for every node, and three times that for a node that coordinates for three.
So fewer frames need smaller replies.

## Options

These were compared by calculation, at 150,000 searches a second.

| Option | Result |
|---|---|
| A coordinator's role rotates in each tick within a group of eight | The load is even. It needs aligned clocks, and a late search costs a frame of its own. A frame of 120 searches takes about 25 ms of serial work and transfer on one node, and TCP no longer acknowledges a reply with the next request. |
| **Fixed coordinators, more of them at a higher load** | Chosen. Each has about two cores of extra work, so they are spread over the shards, whose other copies take some of their queries. |
| Forward only the query, and finish the search on its first node | The follow-ups need the coordinator's snapshots anyway |
| Fewer documents in a reply, by a threshold from the local replicas of the two nodes | 65 documents for a page of 20, against 156, for two more leaf searches. Up to a tenth of the searches would still fetch. |
| No documents in a reply, and the fetches in the packets of the next frame | Built first, and [too slow](#on-160-machines). It remains as `index.search.max_prefetch_mb_per_second=0`, for clusters that lack CPU time and not latency. |
| **All documents while more coordinators can take the bytes, then one fewer at a time** | Chosen. A shard's second hit is on the page in 8% of the replies and its third in 1.2%, so few nodes get a fetch. |
| One message with the fetches of all searches | It needs its own failures, hedges and memory limits. The transport already writes all queued messages at once, so `MessageCoalescer` only holds the usual ones. |

## The design

- **The first node resolves, authorizes and compiles.** It sends the JSON with the index's id and schema epoch, and the coordinator runs an ordinary search of that epoch. That starts after the client's request began, so I5 holds.
  For any outcome but an answer or a 429, the first node finally runs the search itself, so errors and changes of the schema need no second implementation.
- **No agreement is needed.** `CoordinatorRanking` orders the nodes by the cluster map. Each node estimates the cluster's load from its own, and takes a prefix. Nodes that disagree use nested sets.
  A node that finds itself its coordinator's only client stops for 20 s.
- **A coordinator selects replicas by its rank,** and the number of coordinators is a multiple of the copies. Selected by their ranks among all nodes, 21 coordinators would give a copy 7 ± 2.2 of them.
- **A slow coordinator** would put 2 to 5% of all searches into the tail. One search in 32 goes to an alternate, and the mean logarithm of the two latencies' ratio decides. The alternates of one group differ.
- **A forwarded search is a sub-request** to the watchdog, so probes find a silent coordinator and a release cancels the search. A coordinator that waits for a silent shard says so, and the first node repeats up to 5% of its searches on the alternate. Repeating them itself would bring back a frame from every node whenever a shard stalls.
- **Credit stays with the coordinator.** The first node refuses by itself only what exceeds twice its answered rate.
- **Replies omit what the previous item had:** the execution id, the shard's progress, the index id and a cutoff that is the last hit.
- With 13 shards, a node's own frames are 1,600 round trips a second, and forwarding would save a third of its messages for two more round trips. So it starts at 20 shards.

## On 160 machines

The first build ran on 160 shared virtual machines of 4 cores, with 52 shards of 1.15M listings and 100,000 updates a second. Each row is one step of about 20 s at 15,000 searches a second.

| Coordinators | Documents | Search p50 / p99, ms |
|---|---|---|
| All 160 | In the reply | 97 / 300 |
| 21 | Fetched | 67 / 150 |
| 42 | Fetched | 81 / 212 |
| 21, 42 or 81 | In the reply | **49 / 120 to 165** |

With 21 coordinators the tunnel took 104 cores, against 153, and they sent 124,000 sub-requests a second. At 40,000 searches a second about 40 coordinators sent 145,000, where 160 had sent 490,000 to 510,000 in [the earlier run](full-size-with-frames.md).
An item and its reply without documents had 365 bytes, and the fetches added 163. The earlier run's TCP segments imply 1,100 to 1,400 bytes with documents.

| Wrong guess, or finding | Change |
|---|---|
| A fetch without a barrier would cost about 6 ms. It cost 17, because it waits for the slowest of about 16 machines: an idle round of 53 has a median of 15 ms, and one reply of 3.8. | Documents stay in the reply, and the coordinators grow to half of the nodes first. |
| A coordinator was the slowest replica of a search seven times as often as another node. It merged a frame's replies on an I/O thread. | Workers merge large frames. A coordinator reports its role, and its shard's other copies are preferred. |
| A machine that lost over 0.3 of its 4 cores was the slowest three to eight times as often as one that lost under 0.05. Its mean latency hardly showed that. | Replies carry the lost share (`JitterMeter`). Sampling latencies cannot find a tail with a trickle of frames, and each sample delays a frame. |
| One hedged fetch made its whole frame release 52 snapshots by messages of their own, up to 33,000 a second | Releases wait for the next message to their node. |
| 1% of the sub-requests were hedged, of a budget of 5%, because the watchdog looks only twice in a round trip | A timer for each wide read. In a simulation of 24 shards with 1% of the messages up to 60 ms late, the p99 of three seeds fell from 32.5 to 33.0 ms to 28.1 to 28.3, with 3.3% hedged against 0.8%. |

The preferences and the timer end at 65% of the workers' load. Apart from the timer's simulation, these changes were not measured by themselves.

## Twelve nodes

An index of 4 shards does not forward. Three alternating runs of the [twelve-node benchmark](../docs/reference/performance.md#the-main-job), with a warm-up of 45 s in place of 80, showed no gain:
of 20,000 searches a second, 3607fa6d answered 6,744, 9,589 and 12,004, and 4c722fa3 answered 9,231, 9,894 and 10,488, at a p99 of 128 to 177 and 189 to 201 ms.
Both took about twice the CPU time of warm runs, on a contended host, so these runs probably measure the JIT compiler and do not give the peak.

## Not done

- Searches with aggregations are not forwarded. Their replies are far larger, and a coordinator's limits count only documents. A few percent of them bring back a frame from every node in most ticks.
- A threshold for the documents, from a search of the coordinator's own replica, would leave about 2.2 of 3.4 by calculation. It saves about 6 µs a sub-request, and costs 2.5.
- A request's item has about 260 bytes, most of them the compiled plan.

## Tests

`ForwardingTest` covers killed, paused, slow, cold and cut-off coordinators, timeouts, refusals and old epochs. `WideForwardingTest` counts frames with default settings.
`FrameScenarioTest`, the random simulation and the fault tests of real processes force forwarding on some runs or nodes.
