# Bottlenecks that appeared with scale

Unless a section says otherwise, the runs used AMD EPYC virtual machines whose traffic passes through a
user-space tunnel. A round trip there takes 3 to 8 ms, and a search needs four in sequence (client,
sub-request, barrier, fetch). Each figure is from one run, so it shows direction and size only.
docs/capacity.md has the current results.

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

## Not fixed

- **32 cores do not carry 160 processes through the growth.** Four machines stayed 98% busy, searches
  failed, shard leaders were elected well over 100 times, and 313 of 380 moves had finished after 6 minutes. With 80
  cores the same run failed no request and balanced in 65 s. Nothing slows moves or expensive searches
  down when the machine, as opposed to the process, is saturated.
- **Slow fetches repeat whole searches.** At 160 nodes under `stand-in`, 15% of searches ran a second
  time, against 2 to 3% with 16 shards. Only the stalled node holds the snapshot, so a fetch is hedged
  by a new run on every shard. The share due to that, and not to other reasons for a rerun, was not
  measured.
- **Bulk writes slowed with 48 nodes, cause unknown.** Their median was 72 ms at a low rate, against
  19 ms with 12 nodes. A bulk to the same 16 shards on the idle cluster took 20 ms.
- **Each export reads the whole source.** A small partition shares segments with the rest of its shard,
  so moving 15 of a shard's 20 slots passes over its postings 15 times, and each target merges what
  arrives. During 40 to 160 these took over 80% of the CPU that the nodes used once clients had stopped.
  Exporting several partitions in one pass would fix the first half.
- **A new process is cold.** It receives its full share of sub-requests at its first cutover, before the
  JIT compiler has seen any. In the first `stand-in` run the first 429 came within seconds of the first
  cutovers. Targets now replay recent searches before a cutover, and the first 429 still came that early.
