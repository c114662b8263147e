# Bottlenecks that appeared with scale

Unless a section says otherwise, the runs used AMD EPYC virtual machines whose traffic passes through a
user-space tunnel. A round trip there takes 3 to 8 ms, and a search needs four in sequence (client,
sub-request, barrier, fetch). Each figure is from one run, so it shows direction and size only.
docs/operations/capacity.md has the current results.

## 1. Hedging collapsed the cluster at 160 processes

2M listings, 150 searches a second, 32 cores. At 40 processes the median was 18 to 28 ms. Soon after the
120 others joined, every core was busy, searches timed out, and moves of 9 MB had not finished after
48 s.

A coordinator's counters showed 23,683 hedges among 46,190 sub-requests, and the timer thread took 13%
of the CPU. The watchdog probed any sub-request older than 8 ms and hedged at 20 ms. Those limits suit
three nodes on loopback. Here a healthy sub-request took longer, so each one caused more messages,
which made the next one slower. Each retry also asked the controller for a new map.

| Change | Result |
|---|---|
| The watchdog's tick follows the median reply time, from 4 to 64 ms, and a node's map refreshes are spaced by the node count | Hedges fell from 51% to 9% of sub-requests. 150 searches a second were all answered, with a median of 50 to 83 ms. |
| The barrier's own 4 ms hedge follows its median too | It had fired on nearly every round, for about 15% of the CPU. Not measured alone. |

The first spacing, 2 ms a node from the first node, made index lookups on a single node take 2 ms. It
now starts above 12 nodes.

## 2. A sub-request costs ten times more in a process that is rarely running

At 150 searches a second each of 160 processes serves about 50 sub-requests a second. Nothing batches,
each message wakes a sleeping thread, and 40 processes evict each other from the caches of 8 cores. A
sub-request then cost over 1 ms of CPU in all: 47% in the transport thread, 33% in the search and 11% in
timers. The profile was flat. Parsing and compiling the query again on each node was the largest item,
at 9%.

Transparent huge pages and a 48 MB young generation changed nothing measurable (62 to 80% busy, against
62 to 76%), and were not kept.

This cost belongs to the scaled-down test. It falls as the rate rises: on 12 separate machines, the CPU
for a search went from 6.3 ms at 1,000 a second to 1.7 ms at 12,000, although part of that is the JIT
compiler finishing.

## 3. Idle processes kept the memory of their last load

After a bulk load a node held 600 to 830 MB, of which 42 MB was live heap. The serial collector shrinks
the heap only in a full collection, which an idle node never needs. `IdleMemoryReleaser` runs one when
the process has used under 2% of a core for 10 s and its heap has grown. With the shrink options in
config/shared-node.options, the median idle node went from 655 MB to 183 MB, and the largest of 48 to
273 MB.

## 4. Ratis cost threads and idle CPU

| Idle, 160 processes | Threads, median / most | CPU, median / most |
|---|---|---|
| Ratis | 35 / 56 | 1.2% / 4.1% |
| The built-in log | 26 / 29 | 0.8% / 3.6% |

Nodes in a ring run three shard groups, and with Ratis they passed the limit of 50 threads. This was one
reason for changing the default log (journal/replication-library.md). The busiest process is the
controller, which polls every node each second.

## 5. A restart indexed every log again

Restarting 160 processes saturated 32 cores for about a minute, with searches taking seconds. A shard
writes a checkpoint after 256 MB of log, and these shards had less, so each replayed its whole history.
A graceful shutdown now writes checkpoints, for up to 10 s. A crash still replays.

## 6. Small moves wait for round trips

128 moves of 2 KB took 36 s on a busy machine, two at a time. The limit of two protects searches from
exports and merges, which small shards do not have, so it is 16 while every shard is under 16 MB.

## 7. Rejected searches at 160 nodes

In `stand-in` on 48 machines, 12% of simple searches got 429, although in the steady phase at 160 nodes
the processes used under half the cores. A coordinator failed a search at the first rejected sub-request,
because on three nodes a retry only adds to the overload. With 56 shards it throws away 55 others, and
some node is nearly always behind. A search over 8 or more shards now asks one more replica.

That was a guess at the cause, and it did not cure it. A repeat, stopped during the shrink, still rejected
10% of its searches, warm-up included. It had three generations and was not alternated with the old
build, so the difference from 12% is no evidence of a gain. The retry stays because it is bounded and
`FanOutTest` shows that one overloaded replica no longer fails a wide search. Why several replicas of
a shard are overloaded at once was not found.

Spreading the same run from 20 machines over 48 had been expected to help, on the guess that each
machine's tunnel was the limit. It did not: 12% were rejected both times.

Section 14 has the cause and the fix.

## 8. A quarter-size model of the one-machine run

Sections 8 to 13 are about `stand-in-local`, which saturated 32 cores and never balanced. A node's load
does not depend on the node count: every search reaches a third of the nodes. So 10 growing to 40
processes on one 8-core machine, with 500,000 listings and 64 partitions, loads each process and each core
like the real run, without a tunnel. It overstates coordination, fetches and writes, which do not shrink,
so most runs used 110 searches a second. Three such machines ran variants side by side. They differed in
speed by up to a third, and from minute to minute, so JVM options were compared between the processes of
one cluster where that was possible.

A search costs about 2 ms of CPU for each shard here, against 20 µs in a busy process. The profile is
flat, a memory access that misses the cache takes 170 to 250 ns, and one request and its response cost
0.3 ms at any cluster size. Each search therefore occupies every core for about 4 ms, one arrives every 7 ms,
and the machine behaves like a single queue. Anything else that holds a core shows in the tail.

| State of the model | Simple p50 / p99 during the moves, ms | After them |
|---|---|---|
| At the start, at 150 a second | No idle CPU; 429 and 503 on two machines of three | Not reached |
| Sections 9, 10 and 12, and a larger young generation | 25 to 47 / 71 to 177, and 897 when the shards opened | 21 / 64 to 76 |
| With the cheaper export of section 10 | 20 to 35 / 83 to 154, and 602 when the shards opened | 12 to 18 / 46 to 57 |
| With paced shard creation, and the rest of sections 11 and 13 | 18 to 39 / 73 to 191, and 180 when the shards opened | 11 to 16 / 38 to 55 |

## 9. Cold processes

| Change | Result |
|---|---|
| Nodes start from the JVM's AOT cache, made by a 15 s training run | 30 nodes joined in 21 to 26 s, against 33 to 41 s. The cache's method profiles also make a node compile the search code as soon as its classes initialize. |
| The source of a move sends the searches that it served to the target, as real sub-requests | The earlier replay ran the searches that the *target* had coordinated, which on a new node is none, and only for 64 MB or more. Not measured alone. |
| At most two new shards of a host open at a time | All new nodes had opened their first replica, and compiled, in the same second. That window's p99 fell from 570 to 600 ms to 114 to 180 ms, together with the fix of the code cache's full collection. |

The optimizing compiler was tried, and is not affordable. It used 0.2 to 0.3 cores of each process for
minutes, made the transport and the search about a quarter cheaper, and the cluster failed searches sooner.

## 10. Moves

Two moves a node are over a hundred on one machine. `cluster.max_moves_per_host` bounds them. An adaptive
limit that follows CPU pressure was not built: the controller would need a signal that means the same in
containers, and a fixed share of the cores was enough to end the failures.

An export was 77% of a move's CPU. To write one partition of twenty it copied every posting of the shard
with its positions, and then dropped 95%. It now tests the document first and reads positions only for those
that it keeps. 96 moves took 97 to 102 s, against 136 s. It still passes over the shard's document lists once for
each partition; one pass for several partitions would need moves to start in batches, and was not built.

## 11. Pauses

Logging safepoints showed ten stalls a second of over 20 ms among 40 processes.

| Cause | Change |
|---|---|
| A young collection every second, of 13 ms on average. Its time goes into cold roots, and hardly depends on its size. | 48 MB in place of 16 MB. 96 MB was better still, but an idle node keeps it, against a limit of 300 MB. |
| One full collection of 160 to 480 ms on every node, when its code cache passed 7 MB | A larger cache and threshold. `-XX:-UseCodeCacheFlushing` does not prevent it. |

| Collector, 10 processes each in one cluster, 30 s | Safepoints over 20 / 50 ms | Cost |
|---|---|---|
| Serial, 16 MB young | 72 / 40 | |
| Serial, 96 MB young | 21 / 13 | |
| Shenandoah | 2 / 0 | 0.7 to 1 core of 8 during the growth, which made p99 worse: 150 to 600 ms |
| ZGC | 11 / 4 | 16% more in the transport, 44% more in searches |

## 12. Expensive searches saturated the machine in bursts

A scan of 37,000 documents a shard was below the cost limit of a shard, so it ran as a simple search on 54
nodes at once until each demoted it. The class now also depends on the cost over the whole index. And an
expensive search runs on at most two nodes of a host at a time. With four, its median was 0.6 s in place of 1.0 s;
the two values were not compared under equal conditions.

**The wrong guess was thread priorities.** The launcher gives each node a session, Linux gives each session
a scheduling group, and priorities count only within a group. That looked like the root cause, so dda49b1
put all nodes into one session. It was worse in every comparison:

| 40 processes, 120 searches a second | Simple p99, ms |
|---|---|
| One session, expensive threads at nice 10 | 561, 426 |
| One session, idle class | 578, 69 |
| One session, long kernel time slices for them / short ones for the rest | 299, 367 / 1,483, 852 |
| A session for each node | 175, 178, 172 |
| The same, with the three variants above | 83 to 289 |

A thread that the kernel starves cannot reach a safepoint, and then stalls its whole process: the mean wait
was 2 to 21 ms, against 0.3 to 3.6 ms. In a group of its own, that thread gets the process's share as soon as
the others stop. Bounding the low-priority work did what priorities could not.

## 13. What did little for the cost of a message

| Option | CPU of a process |
|---|---|
| Timers of reads on the transport thread. Each barrier had woken the timer thread twice. | 4% less. Kept. |
| Transparent huge pages | 10% less in one cluster, 6% in another. Kept. Section 2 had measured the machine as a whole, and missed it. |
| Pinning each process to a core | 7% less, but one busy neighbour then stalls it, and joins took 2.4 times as long |
| Netty's pooled allocator; more inlining in C1 | 2 to 6% less, within the noise |
| Sending all of a shard's searches to one replica, so that a third of the processes are hot | No change |
| Cancelling the barrier's hedge timer once its rounds have passed | About 8% fewer wake-ups of the transport thread, between two runs. Kept. |
| Two or four event loops in place of one, at 160 processes, on the guess that the coordinator's sends were serial | Mean latency 15.0 and 15.0 ms against 15.3 |
| Pinning each process to 8 of the 32 cores | p99 58 and 55 ms, alternated with 69 and 104 unpinned; 86 with 4 cores. Too few runs to adopt. |

Half of the messages are read barriers. A leader lease would remove them, but makes correctness depend on clocks.

## 14. One slow node rejected the whole search

With 8 processes on each of 20 machines, most nodes had a queue delay of 1 to 3 ms during the growth, and a
few had 20 to 70 ms. A node sheds load above 20 ms, and a search needs 56 shards, so a handful of nodes
decided the rejection rate. After sections 9 to 12, `stand-in` rejected 1 simple search of 881,000. A wide
search now also asks such a node to queue it for up to 250 ms, for at most 5% of its coordinator's
sub-requests. Under general overload that budget runs out, and searches are rejected as early as before. The next run
rejected none of 911,000, which against one is no proof.

## 15. The idle controller

It polled every node each second, for 5.2% of a core at 320 nodes. Changes of the map are pushed at once, so
the periodic poll only detects failures and collects sizes, and neither reads nor writes wait for that. Its
interval now grows to 5 s with the cluster. The controller of 160 nodes uses 1.9 to 2.1%.

## 16. The runs on one machine

| Run | Failed requests | Simple p99 of each 30 s window, ms |
|---|---|---|
| afb8e08's code, with other work taking 7 to 10 cores for the first eight windows | 0 | 30, 63, 112, 73, 68, 98, 83, 90, 78, 106, 85, 28, 126, 19 |
| 515985e, alone, with the faster hedge and scans on two nodes of a host | 0 | 22, 34, 81, 70, 64, 96, 95, 84, 113, 105, 55, 16, 97, 18 |

The second run had the whole machine and was no better, so neither of its changes showed a gain. Its nodes used
23 cores at 160 processes without moves. A cluster that was loaded at 160 processes with half the listings had
a p99 of 42 to 104 ms over eight periods of 15 s.

## Not fixed

- **Simple p99 is about twice its limit at 160 processes on 32 cores.** It needs a cheaper cold sub-request or
  fewer of them, and section 13 found no large gain. In that half-size cluster 7% of the young collections took over
  40 ms, against a median of 3. Huge page faults as the old generation grows are suspected, but turning huge pages
  off changed nothing in the model.
- **The window in which 120 drained processes stop** had a p99 of 97 and 126 ms. The launcher signals them all at once.
- **An idle node with data is just over 300 MB resident.** The larger young generation and the mapped AOT cache
  are about 90 MB of that.
- **Nodes with their own cores start cold.** The AOT cache is used only with config/shared-node.options, and was not
  tried with the vector module. A restarted node is still slow for its first seconds.
- **A move's copy passes through the page cache**, and 3 to 4 nodes copies 3 times the minimum (placement.md).

Two earlier reports could not be reproduced. Bulk writes at 48 nodes had a median of 17 to 23 ms at a low rate, not 72.
And health did not turn green before a replay, on real processes or in `HealthScenarioTest`.

## 17. With shard limits and no fetch round

One run of `stand-in-local` on an idle 32-core machine, with the noisier generator, no failed simple search and the model
check skipped. Simple p99 by window was 16, 42, 74, 90, 272, 140, 171, 144, 71, 96, 124, 107, 32, 108 and 15 ms, and write
p99 reached 770 ms. That is worse than section 16. The machine was 3 to 13% idle at 160 processes.

- Scans were 40% of the CPU of twelve profiled nodes, the transport thread 32% and simple searches 16%.
- The 30,000 young collections took 18 ms on average, the wait for the safepoint included.
- A profile of simple searches alone was flat. Generated `equals` and `hashCode` methods were 5% under C1.

Smaller facet replies and a faster glob followed. The scenario was not run again with them.
