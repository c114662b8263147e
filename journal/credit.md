# Credit: admitting a search once

## The problem

Each replica refused searches by its own queue. On 40 machines, one shard made 99% of the refusals, each of which wasted the work of twelve others.
With 53 shards it would be 52. Three rules softened that: a throttle that admitted 1.2 times what the shards had accepted, a budget of 5% for asking an
overloaded node to queue a wide read, and a tolerance for the later rounds of a search. The throttle needed a sixth of the admitted searches to be refused by a shard.

## Options

| Option | Result |
|---|---|
| Each reply grants a number of searches | Not built. A replica would have to know every coordinator's demand, and a grant that one shard gives is lost when another gives none. |
| A limit on the searches in flight that always applies | Not built. It would refuse the burst after a pause, and the queue of a cold node, which the replicas' detectors already tolerate. |
| **The replicas say when an overload begins, and the coordinator then limits its searches in flight** | Chosen |

## The first design: a limit on the searches in flight

This section and the next two describe what [the rate](#a-rate-that-follows-the-workers) replaced.

A search that holds credit is queued by an overloaded replica, which answers with `ANSWERED_IN_OVERLOAD`. Once all replicas in service of one shard have done so within 250 ms,
`SearchCredit` limits the index. A limit on searches in flight slows down by itself when a round takes longer, which a rate would not.

Every 50 to 150 ms, the limit moves by half of (10 ms - delay) ÷ the time of a round, plus a quarter of a search so that coordinators converge. The delay is the highest, among the shards,
of the shortest wait of any task in that interval. The minimum ignores stalls, and the costly searches that the scheduler delays on purpose.

| Case | Rule | Why |
|---|---|---|
| The delay is over 60 ms | The limit is the rate of ended searches times the round without its excess | A backlog repeats one error for many intervals, which shrank the limit to its minimum |
| All queues are nearly empty | It doubles, and is lifted after five such intervals without a refusal | 0.5% of the searches were refused for 2 s after an overload |
| A shard refuses, at a queue of 250 ms | No credit for three quarters of that queue | A refused search returns its credit at once, so a limit in flight does not bound its rate |
| A replica refuses | The search tries up to three | With one retry, two overloaded replicas failed searches that the third could serve |

A task with credit keeps its turn on an overloaded node. Otherwise the cheapest level would get 90% of the time, and the costlier searches of a frame would wait 250 ms.
Below feature version 6 no reply has the new status, so the limit begins with the first refusals. An index of one shard takes no credit, since its refusal wastes nothing.
The three rules above are deleted.

## Results

`WideCluster` runs the real coordinators and servers on simulated nodes of one worker, with open-loop arrivals. Each row is one run of 3 s, after 1.2 s at that load.
Figures are the answered share of the healthy capacity, the share of the tasks that no answered search needed (hedges included), and the p99.

| Shards, load | Before | With credit and [routing by queue](replica-weights.md#queues) |
|---|---|---|
| 4, 1.2 times the capacity | 97%, 3.2%, 41 ms | 99%, 0.1%, 35 ms |
| 4, 3 times | 90%, 7.5%, 72 ms | 100%, 0.1%, 36 ms |
| 4, 10 times | 87%, 7.1%, 63 ms | 97%, 0.6%, 68 ms |
| 16 on a slow network, 3 times | 94%, 3.3%, 69 ms | 96%, 0.7%, 56 ms |
| The same, 1.2 times, a fifth of the nodes at half speed in bursts | 79%, 6.0%, 282 ms | 79%, 1.0%, 66 ms |

A target of 15 ms in place of 8 answered up to 1% more on healthy nodes, and 7% more with bursts, at a p99 that was 10 to 18 ms higher.

## What 160 machines showed

That first design collapsed on 160 machines of one core with 52 shards: 85 of 2,000 searches a second were answered, and over 90% of the shards' work was wasted. The simulation had had few, busy coordinators.

| Cause | Change |
|---|---|
| A coordinator with 12 searches a second never heard from all replicas of a shard within 250 ms. On such slow machines every search was also above the cheapest cost level, which alone reports an overload. | Once shards have refused a quarter of the admitted searches, each refusal halves the limit, at most once a round trip. Not while other rounds are served within 20 ms, so that a costly flood does not limit cheap searches. |
| The lowest limit was 2, and 320 searches in flight were too many | A limit under 1 is the share of the time in which one search may be in flight |
| A queued task was dropped after 250 ms | After 1 s |
| With one round in an interval, the highest of 52 delays is noise, and could hold the limit down for ever | An interval has three rounds. The target rises to half of a slow network's round, or to 25 ms after 5 s without a report of overload. After 15 s without one the limit is lifted. |

With 20 shards and 60 such coordinators at three times the capacity, the simulation then answered 66 to 70% of the capacity, and wasted under 1% of the tasks. It charges nothing for a message.
At ten times the capacity, the four shards above fell from 97% to about 91%. The other rows were not measured again, and `WideClusterTest` holds those of four shards above 95%.

## A rate that follows the workers

[At full size](full-size-with-frames.md), that limit refused 0.6% of 50,000 searches a second while 38% of the cores were idle, and 14.5% with a zone down while scans took 179 cores.
The records of each node showed three causes.

| Seen | Cause |
|---|---|
| Refusals went on while no node's mean queue was over 12 ms | A limit grew only after it had refused a search, and each late round exhausted it again |
| Nodes with a mean queue of 30 ms had an idle core | A stalled barrier leaves the workers idle, and then releases all its frames at once. The coordinator took that queue for an overload. |
| Nodes with a queue of 24 ms gave 1.4 cores to scans | Each of eight threads kept a tenth of its time, and ran freely whenever the queue was empty for a moment |

`WideCluster` reproduced the first two once barriers stalled for 40 ms on a network with late messages.

### The design

Each reply carries a `WorkerLoad`: the workers' busy share, the shortest wait of any task in a window, and their recent idle time. A node sees thousands of waits where a coordinator saw three.
`ReportedLoads` takes the least loaded replica of each shard and the busiest shard. `SearchCredit` is a token bucket whose rate a proportional and integral controller sets.
[The thresholds](../docs/internals/admission-thresholds.md#credit) are in the manual. `ExpensiveSuspension` stops scans at half of the delay at which a limit can begin.

| Option | Result |
|---|---|
| Each replica publishes an admitted share | Not built. It needs the coordinator's share in each request, or a shard that is not the bottleneck winds up, and a second mechanism for mixed clusters. |
| The capacity is the answered rate divided by the busy share, without an integrator | 7.9% refused at 85% load after an overload, against 0.1 to 1.9%. Some shard is always draining a burst, so the busiest is always 100% busy. |
| **A controller on the standing delay** | Chosen |

### What each step gave

Refused shares in `WideCluster`, one run of each: 13 shards, 4 to 12 ms for a message, 1% of them up to 40 ms late, and one shard's barriers stalled for 40 ms every 150 ms.
Runs differ by a percent or two with the seed alone.

| Step | At 85% load, from 0.5 s after an overload | At 78%, a fifth of the nodes at half speed in bursts |
|---|---|---|
| The limit on searches in flight | 5.8% | 5.5% |
| A rate on the standing delay | 6.4% | 9.6% |
| Idle time of up to 40 ms is deducted from the delay | 1.7% | 8.8% |
| Up to 80 ms | 0.3% | 3.7% |
| One replica's report does not count for its shard, and a single shard is tolerated for 500 ms | 0.2% | 0; 1.7% after later changes of the routing |

At 80% load, from a second after an overload, ten seeds refuse 0 to 0.08%. That needed one more rule: a limit is lifted when the few refusals are within the idle time.

| Simulated overload | Before: goodput, p99 | Now |
|---|---|---|
| 4 shards, ten times the capacity | 95%, 88 ms | Over 95%, under 100 ms |
| 60 coordinators, three times, tasks of 4 ms | 89%, 63 ms | 96%, 88 ms |
| The same with tasks of 12 ms | 66%, 83 ms | 93%, 200 ms |

With tasks of 12 ms, 90% and 100 ms exclude each other: a constant admitted rate gave 92% at 160 to 184 ms. So the test of 100 ms now has tasks of 4 ms and requires 90%, where it required 60%.

### What real processes showed

The simulation's worker has a constant speed. A real one is preempted by the threads of the network and of writes, and each of these faults was invisible without that.

| Seen | Cause | Change |
|---|---|---|
| The workers were 60 to 85% busy under a queue of 100 ms | Busy time was the sum of the steps, which leaves out preemption between them | It is the time that they are not parked |
| The rate rose to 14,000 a second while 500 were offered | The integrator had no bound | At most 1.5 times what the answers and the idle time imply |
| 160 machines refused 19% of a step from idle to 15,000 a second, with half of the cores idle | A coordinator had heard only from a shard's one stolen machine | The siblings must report too |
| The p99 of an overload on 12 nodes was 146 to 311 ms in the median second | A rate does not slow down by itself, and the report of a queue is late by that queue. 80 ms of tolerance are too much on a fast network. | While a shard has a queue, searches in flight are bounded too. On four busy one-core nodes the p99 fell from 272 to 299 ms to 149 to 176, at the same goodput. The tolerance is at most three rounds. |

So the wrong guess was that a rate could replace the window. It decides when and how far to limit, and a window still has to absorb the first 100 ms of each error.

### Twelve real nodes

[The manual](../docs/reference/performance.md#twelve-nodes) has the command and the last figures. Each cell is one run.

| Build | Zone loss and return: failed searches, worst p99 | Overload at 1.2, 3 and 10 times: p99 of the median second, ms |
|---|---|---|
| The first rate | 10.2%, 4.9 s | 227; 358; 2,097, on a contended host |
| Parked time, siblings' reports and frames in the warm-up | 1.6%, 1.2 s | 146; 264; 311 |
| Bounded searches in flight, and warm-ups that yield to busy shards | 0, 55 ms | 163; 188; 251 |

In the first two rows the benchmark restarted the zone's nodes one after another, and in the second that outlasted the repair delay. So the last row's gain is not that of the nodes alone.

**The goal of 100 ms in an overload is missed,** and the first design was not run in this scenario. Its [steps beyond the peak](frames.md#results) had 98 to 166 ms, so it may be the better one on a fast network.
In the second row, slow searches waited 36 to 68 ms for a worker in their slowest sub-request, and a further 37 ms for a counting round. Some were refused for their cost level.
Next, run both designs alternately, and record the standing delay beside the waits of all replicas: the control follows the least loaded one, and the p99 the most loaded.

### Limits

- The onset is the replicas' detectors', as before. In the simulation, which has no history for the detector of surges, the first searches of a tenfold load wait 2 s.
- While a costlier level is overloaded beside cheap traffic, its searches are refused by each shard, which wastes the other shards' work.
- One thread continues demoted searches in an overload, since simple ones may wait for what they build.
