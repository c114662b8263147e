# Copies or partitions

## Problem

Added nodes received partitions, so four times the nodes served 1.6 times the searches. `cluster.max_group_mb` gave copies instead, but only
when set, and by JSON size. [cluster.md](../docs/operations/cluster.md#copies-or-partitions) has the rules that replace it.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What is decided | The copy count: one lost node of 156 would take a copy from each of 13 groups | The group count. Group sizes differ by one. |
| Where | Derived from the shards: unequal zones make replica sets overlap | In the map, with its reason |
| Size | Files on disk: after a split the sources still hold what they gave away, which would cause the next split | The live share of each segment |
| Capacity | The smallest node: one full disk would regroup 160 nodes | The lower quartile |
| Sources in the page cache | Required: 1 KB listings would need about 35 shards | Not required |
| Load | The present one, which oscillates daily; the highest CPU use, which is a bulk load or a warm-up | The load at the week's highest search rate |
| Merging groups | When nodes join, which is when the cluster is busiest | After a day of history, below half load |

A new controller has no history, and so makes no change for load in its first day. `LayoutPolicyTest` runs 60 days with nightly batch jobs, new
controllers, and true cost exponents from 0.2 to 0.9. No run returns to an earlier layout.

## The first measurement missed by far

`bin/bench-growth`, one run on 32 AMD EPYC cores: 2M listings, nodes of 2 cores and 3 GB, two updates a search. It ran before the correction below.

| | Searches a second | CPU of a search, µs | Of which workers |
|---|---|---|---|
| 3 nodes before growth, fixed rate | 8,000 | 604 | |
| Two of four independent clusters, best 8 s step | 9,542 and 8,484 | 539 and 606 | About 280 |
| One of the four, with 17,680 updates a second | 6,748 | 789 | |
| 12 nodes, best 8 s step | 8,840 | 1,255 | |
| 12 nodes, 300 s; p99 17 ms, writes 28 ms | 7,514 | 1,516 | 640 |

- The 12 nodes used only 11 of 24 cores at those rates. The rate search began on cold nodes, missed at 9,375, and never tried higher again.
- During growth at 4,000 a second, search p99 was 340 ms and some searches got 429. The generator's own lag was 75 ms.
- The other clusters' rates and the planner's reason were cut from the output. The disks held 8.4 GB, against 6.0 for three copies, so **the planner had spread the partitions**.

The probable cause is the model, which counted only worker time for searches. Workers did take 2.3 times as long, near the assumed square root of four.
But the rest of a search, without its updates, also grew, by about 120 µs for each sub-request. The model now adds that, and
`IndexLoadTest` holds it to this run. A small disk, shared by 12 nodes, is the other possible cause.

A writer thread took 13 µs an update in a small, overloaded run. With that figure the old model chooses three or four groups for the run above, and the new one
keeps one. In the small run itself, with three updates a search, the new one chose three. The factor of 3 from writer time to the whole cost of a write
is an estimate from the storage benchmark.

## The corrected planner

One run on the same machine, with fixed steps of 10 s in place of the rate search. The planner chose 12 copies.

| Nodes | Updates a second | Searches a second | Search / write p99, ms | CPU of a search, µs |
|---|---|---|---|---|
| 3, alone on the machine | Two a search | 10,000 | 21 / 22 | 519 |
| | | 12,000 offered | 164 / 67 | 511 |
| 12 | Two a search | 16,000 | 21 / 45 | 1,097 |
| | | 20,000 | 35 / 47 | 1,045 |
| | | 24,000 offered | 1,319 / 144 | 1,146 |
| | | 18,000 for 38 s, during large merges | 117 / 85 | 1,253 |
| 12 | 20,000 | 32,000 | 34 / 33 | 660 |
| | | 38,000 offered | 578 / 47 | 657 |

| Percent of a core, at 18,000 a second | Workers | HTTP | Transport | Writer and helpers | Merges |
|---|---|---|---|---|---|
| The three voters | 40 to 54 | 19 to 20 | 19 to 22 | 24 to 26 | 37 to 40 |
| Three of the search replicas | 36 to 59 | 18 to 19 | 10 | 23 to 24 | 43 to 47 |

- **The read barrier and the leader's fan-out were wrong suspects.** A voter's transport took no more than with 3 nodes at 8,000 a second. The generator used under 3 of its 8 cores.
- **The limit is the updates.** The two rows that held give 24u + s = 1,045 and 7.5u + s = 660, so an update costs u = 23 µs on each copy, with its effect on searches, and a search s = 485.
- All six sampled nodes merged at once. Their dead shares differ, but at this update rate by less than a merge takes. Staggering them was not tried.
- A profile of one follower under 36,000 updates a second was flat. Its largest entries were `UndoLog.revertBlock`, 4%, and `ValueBuckets.advanceSearch`, 1%.

## Five minutes, and the copies

A second run offered 32,400 searches and 16,200 updates a second for 300 s. **It answered 25,759, with a p99 of 227 ms, and refused the rest.** A search took 908 µs, against 660 above.
The machine's cores waited 1,028 s for their host, against 181 s in the first run, and refusals fell to a quarter in the last 40 s. The build was also newer, and the nodes had had less
traffic to warm up. The causes were not separated. The independent clusters were not run again.

In the first run, growth at 6,000 searches a second had a search p99 of 27 ms and a write p99 of 485 ms over 80 s. Nine downloads of up to 200 MB/s each shared the disk of the voters' logs.
Nodes of one host now share that limit. The second run had 36 and 70 ms over 150 s, and settled in 176 s instead of 99. One of the first 19 windows passed 50 ms.
Five of the next 11 did, probably as the replicas caught up and warmed up.

## What copies can give

A copy takes about 20 µs an update ([search-replicas.md](search-replicas.md#results)). With two updates a search, 12 copies add 360 µs to the 600 of three.
So by estimate one cluster reaches about 60% of four independent ones that each apply a quarter of the updates, and no number of groups does much better.
Reaching 90% needs under 4 µs an update on a search replica, which means shipping segments. With a fixed update rate, as at full size, this limit is much weaker.

## Corrections of the planner

| Problem | Change |
|---|---|
| From 24 to 48 nodes, the one shard lost 8 of its 24 copies at once, while it still had every search | The source of a move keeps a copy whose node could hold that replica twice. Keeping every copy was rejected: a split for lack of space would then block its own moves. |
| The synthetic searches of a warm-up became the week's peak | A window that overlaps them reports no searches. The warm-up of a joining node still counts; it runs only beside real traffic. |
| A small index on large nodes was spread although clients searched it | One core of searches now prevents that. |
| Two fault runs reported "few searches" | None. The one that was checked sent under 100 reads a second, so the reason was true. |
| Exports that waited for their upload polled the target for its leader | They send nothing. In a simulated growth from 10 to 40 nodes, those requests fell from 52,500 to 7,200; polls of moves and nodes rose by 12,000, cause unknown. |

## A node that is too small for its copy

Three nodes joined three, and one had a heap of 256 MB for 165 MB of columns. It downloaded and deleted the shard about every 12 s, health alternated between
green and yellow, and the drain of another node did not end, because the planned number of copies was never reached. Such a copy is now omitted where plans
are carried out. Removing the node from the layout's candidates was rejected by reasoning: a layout without further copies would admit it again, and so oscillate.

## 1,000 nodes

[capacity.md](capacity-runs.md#the-control-plane) has the figures. The guess that statistics gossip connects all pairs was wrong: it goes only to the first shard's copies.

One cost was quadratic on every node. Each join was a map update, and each update copied the table of nodes; applying updates took 1,894 profile samples, and
the planner 348. The updates of one poll are now applied as one. The mean node's control time during growth to 1,000 fell from 44 ms, with the profiler on, to 23 ms; at 500 it fell from 22 to 19.

Still growing faster than the nodes: the controller sends every join to every node; its idle time grows 2.3 times for each doubling, cause unknown;
and under traffic each coordinator connects to every node that it searches.

A profile of the control threads from 125 to 1,000 nodes had no dominant cost: applying map updates on all nodes was 45%, and the planner 11%.
That is about 30 ms a node for the whole growth, so nothing was changed.
