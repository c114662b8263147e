# Hedging

## Problem

At 160 nodes some node is always pausing, and every search visits a third of them. A paused node keeps its
sockets open, so nothing fails; the search just waits. The target is that no search takes more than 50 ms.

## Options

| Option | Verdict |
|---|---|
| Wait for the controller's failure detector | Takes seconds. |
| Hedge after a fixed delay, or at a latency percentile | Not built. Search cost has a heavy tail (p99 is about 8 times the mean), so the requests that pass any such delay are mostly the costly ones, and they are as costly on the next replica. It would double the most expensive 1% of the work, and every search that only looks cheap. |
| Send every sub-request twice and cancel the loser | Not built. Doubles the messages and barriers, which are the scarce resource at the widest fan-out. |
| **Probe, and hedge only if the node makes no progress** | Chosen. |

The I/O thread answers a probe with the requests that it is not working on. That separates three cases that a
timer cannot: the node is stopped (no answer), the replica is behind (the request waits at its barrier), and the
search is just long. `FanOutTest` checks that a 500 ms search is run once.

One timer serves all searches. A timer for each would be a cross-thread insertion and cancellation at the
search rate. Ages are counted in ticks, not read from the clock, so that after its own garbage collection a
coordinator does not find all its peers slow.

With a 4 ms tick, a request is probed at 4 to 8 ms and hedged 12 ms later. The node is then avoided until it
answers a probe, so only the searches in flight pay.

A node that stops between query and fetch has the only pinned snapshots, so the hedge is a whole new run. The
old run stays in the race. The first version failed a search after eight such runs, although the earlier ones were
still going to answer; stalls now start at most three more runs and never fail a search.

## The wrong guess

Probes were expected to make false hedges rare enough to need no limit. With 160 processes on one machine every
round trip took several ticks, half of all sub-requests were hedged, and the extra load made that worse. The tick
now follows the median reply time; [scale-bottlenecks.md](scale-bottlenecks.md) has the figures.

## Stragglers

Probes miss a node that answers them and is slow all the same, because its worker is descheduled or its code is
not compiled yet. They also need five ticks, which is most of the 50 ms. In a wide search the objection to
hedging by time does not hold: the other sub-requests show what this search costs. So once seven eighths have
answered, one that takes half as long again is repeated without a probe. The first version waited for twice as long, in
whole ticks, which at 160 processes meant 30 to 45 ms and used 0.1% of the sub-requests; it now counts half ticks.

Two limits keep this from repeating the collapse above. A token bucket allows 5% of a coordinator's sub-requests,
and charges a slow fetch for the whole run that it repeats. And a straggler is hedged once and is not a failure,
so a shard that is slow on every replica is waited for. Its gain was not measured alone.

## Result

On six nodes with two shards, at 1,000 searches a second on contended cores, pausing four nodes in turn gave a p99 of
50, 48, 30 and 28 ms over the next 5 s, against 28 ms before, and no failed search. On three nodes, where only the read
barrier involves a peer, docs/internals/distributed-search.md has the figures: five of six faults met 50 ms.

Killing the nodes in turn missed by far (162 and 885 ms). Each kill came seconds after the previous node's restart, so a JVM
that had compiled nothing received half the traffic, and once also the leadership. With a warm-up before each kill the same
faults gave 27 to 49 ms. Hedging cannot help there, because the cold node is the coordinator.

## Fewer probes, and smaller hedges

A probe at two ticks reached every sub-request that was somewhat slower than the median, and in a wide search each is a
message to a different node. Wide searches now probe only stragglers, or at four ticks. A straggling node is avoided until
it answers something, for at most a second; with a fixed 50 ms, a coordinator of few searches met a paused node again
and again.

The hedge of a fetch is no longer a whole run: see fan-out.md.

## Blocked workers

In a growth run, about 700 searches waited for their whole deadline of 30 s, and so did single searches on the idle cluster afterwards. They began when a new
shard got its first partition, and two of its three replicas never answered a search. The likely cause, unproven, is the class initialization deadlock that 60c21152
fixed.

The coordinator should have survived that. The I/O thread answered probes with "working" for any read that had submitted a task, so neither replica counted as stalled.
A straggler is hedged once, and that hedge went to the other blocked replica. Narrow and expensive searches have no such hedge.

Hedging again after a long wait was rejected, because it would triple the searches that only look cheap. The node now reports the fact itself: if a simple task waits
and none has started for 2 s, it refuses new reads and probes. Its requests are then hedged on each other replica in turn, but not given up: the first version did that, and failed a shard
that was slow everywhere. A search that blocks while other workers go on still waits for its deadline.
