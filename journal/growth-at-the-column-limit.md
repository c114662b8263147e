# Growth at the column limit

`FullClusterGrowthIT` loads six nodes in three zones, with heaps of 256 MB, to at least 70% of their column limit. It adds six, kills one and drains the other five.
Clients update, search and add documents meanwhile, and their history is checked. All twelve nodes and the clients shared three cores.

| Load, in percent of half the heap less 72 MB | Grew in | Repaired in | Shrank in | Refused new documents | Violations |
|---|---|---|---|---|---|
| 87 | 47 s | 29 s | **Failed:** the last move ended after 200 s, but a slow node kept health yellow | 0 of 17,280 | 0 |
| 77 to 79 | 43 s | 29 s | 100 s | **15** of 7,140, for the column limit | 0 |
| 64 to 78, with the fix below | 39 s | 29 s | 125 s | 0 of 8,060 | 0 |
| 64 to 78, later code, on five busy cores | 36 s | 28 s | 96 s | 0 of 6,720 | 0 |
| 75 to 78, commit 5d3a99b9, beside the main job, on 24 busy cores | 36 s | 25 s | 123 s | 0 of 12,480 | 0 |

In the last run, `kavra bench small --url` also sent 100 searches and 193 updates a second to a second index of 50,000 listings, through all three steps.
Every request was answered and every answer check passed. Its p99 was 116 ms for searches and 131 ms for writes.

## A batch of moves passed the limit

Found by a model, in the second run. Ten partitions arrived within four seconds, and three nodes were at their limit for a second.
The planner gives a partition its share of the source's columns. The likely cause is that an import is a segment of its own, which takes more until it is merged; that was not measured.
`MoveMemory` now counts running moves twice when it adds to a batch. A single move is judged as before, so nothing waits that could move before.
The cost is smaller batches near the limit. Only this long test shows it, and not in every run.

## A new replica replays the former size

Found by a model. Two later runs refused 11 of 8,800 and 21 of 8,640 new documents, with no violation, and their repairs took 85 and 92 s.
The first guess was wrong: it blamed the [cutover changes](cutover-under-traffic.md), which delay merges. On commit 3607fa6d, before them, the same two nodes reached their limit at the same step, and the repair took 86 s.

Eleven nodes hold three shards, so the fourth drains, and its two remaining voters get search replicas at once. A log under 32 MB is never truncated, so each copy replays it from the start, with the half of the documents that has since moved away.
The planner counts 39% of the limit for the copy. One node went from 39% to 105%, and the draining shard refused new documents. A replay that ends in a checkpoint copy holds both states, and reached 122%.
The simulation missed it, because it retains 1 KB of log. With the default, a copy of a shard with one document held 397.

| Option | Result |
|---|---|
| Delay a search replica while its node votes for a draining shard, unless twice its columns fit | Chosen. It covers a shrinking cluster only. A copy that the index requires, or that a move may wait for, is not delayed. |
| A new replica always copies a checkpoint | Not tried. It would remove the cause, but changes every repair. |
| Truncate the log after a drop | Not tried. It does not cover deletes, and makes lagging followers copy checkpoints. |

`TightPlacementTest.voterOfADrainingShardStartsACopyOnlyIfTwiceItsSizeFits` failed before.
**Open:** other copies still replay the former size. `ReplayMemoryScenarioTest.newReplicaOfACompleteLogNeedsOnlyTheCurrentColumns` is expected to fail.

## The last partition linked its whole segment

An export linked any segment with one remaining partition, also if nearly all its documents belonged to dropped ones. Merges wait while partitions leave, so the last move of a drain met such a segment.
It copied 9.5 MB, where the others copied about 0.15 MB, and took a voter of the target from 61% to 100% until its merge.
Such a segment is now linked only if 70% of its documents are current. One that was written for a single partition is linked as before, which needs no disk space.
`MovingEngineTest.exportOfTheLastPartitionOmitsTheDocumentsOfDroppedPartitions` failed before.

With both changes, the test passed its only run, on eight busy cores: 0 of 9,080 new documents were refused, with no violation. It grew in 23 s, repaired in 87 s and shrank in 109 s.
The repair is no faster, because it includes the drain of the fourth shard. In the first failed run, its last 14 partitions moved one at a time for lack of column memory.

## Time to settle

`CheckedRound` allowed two minutes for green health, and two more for the moves. One limit of two minutes now covers both. It starts when the last fault is healed, and so includes the wait for a cluster that is not red.

[Four histories](fault-testing.md) of release 0.4.0 missed that limit on overloaded machines. Their harnesses are gone, so their seeds no longer select the same faults.
Histories with their options and final steps ran on commit 7b53cb68, each on eight idle cores. None had a violation.

| Original | Options of the repeat | Settled after |
|---|---|---|
| Seed 9104 | Six nodes, two waves, clustered segments, and a final drain of two nodes | 65 s |
| Seed 9303 | `FaultToleranceIT`, across an upgrade from 0.3.0 | 7 s |
| Seed 9321 | Five nodes, and a final kill of all during a drain. A directory replaced S3. | 86 s |
| The final check | 80 s of kills, stops, pauses, cuts and emptied disks, on four or five nodes | 90 s |

One history of 90 s with all kinds of fault, on seven nodes and three otherwise idle cores, settled 58 s after its faults had ended. Two things delay settling without any work being stuck:

- `rebalancing` stays true while an emptied shard is kept, which is 30 s after its last move. Health was green from the second second on.
- A coordinator that shares overloaded cores counts as slow, and health stays yellow for as long as its clients send. In the first run above, that lasted until they stopped, 160 s after the last move.
  It may be the 124 s of yellow in [growth.md](growth.md), whose logs are gone.
