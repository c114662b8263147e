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

**Open:** the test failed its only run after the [cutover changes](cutover-under-traffic.md), on six busy cores. It refused 11 of 8,800 new documents for the column limit, with no violation in the history, and the repair took 85 s.
The cause is unknown. Two of those changes keep an import unmerged for longer: merges wait during a move, and the merge of a large import is deferred. Neither was ruled out.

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
