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
| **No documents in a reply, and the fetches in the packets of the next frame** | Chosen above a rate of bytes. It costs half a tick and a round trip without a barrier, and a third packet for each frame and shard. |
| One message with the fetches of all searches | It needs its own failures, hedges and memory limits. The transport already writes all queued messages at once, so `MessageCoalescer` only holds the usual ones. |

## The design

- **The first node resolves, authorizes and compiles.** It sends the JSON with the index's id and schema epoch, and the coordinator runs an ordinary search of that epoch. That starts after the client's request began, so I5 holds.
  For any outcome but an answer or a 429, the first node runs the search itself, so errors and changes of the schema need no second implementation.
- **No agreement is needed.** `CoordinatorRanking` orders the nodes by the cluster map. Each node estimates the cluster's load from its own, and takes a prefix. Nodes that disagree use nested sets.
  A node that finds itself its coordinator's only client stops for 20 s.
- **A coordinator selects replicas by its rank,** and the number of coordinators is a multiple of the copies. Selected by their ranks among all nodes, 21 coordinators would give a copy 7 ± 2.2 of them.
- **A slow coordinator** would put 2 to 5% of all searches into the tail. One search in 32 goes to an alternate, and the mean logarithm of the two latencies' ratio decides. The alternates of one group differ.
- **A forwarded search is a sub-request** to the watchdog, so probes find a silent coordinator and a release cancels the search. A coordinator that waits for a silent shard says so, and the first node repeats up to 5% of its searches.
- **Credit stays with the coordinator.** The first node refuses by itself only what exceeds twice its answered rate.
- **Replies omit what the previous item had:** the execution id, the shard's progress, the index id and a cutoff that is the last hit.
- With 13 shards, a node's own frames are 1,600 round trips a second, and forwarding would save a third of its messages for two more round trips. So it starts at 20 shards.

## Tests

`ForwardingTest` covers killed, paused, slow, cold and cut-off coordinators, timeouts, refusals and old epochs. `WideForwardingTest` counts frames with default settings.
`FrameScenarioTest`, the random simulation and the fault tests of real processes force forwarding on some runs or nodes.
