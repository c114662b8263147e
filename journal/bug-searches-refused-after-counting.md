# An overloaded node refused searches after it had counted their terms

Found in the project's own [measurements](cost-of-fixes.md#with-earlier-shedding-and-the-later-fixes).

## Symptom

Three nodes of 4 cores refused 8 to 23% of 18,000 searches a second, at a p99 of 96 to 170 ms. An earlier commit had answered all of them.

## Causes and fixes

The nodes did not refuse too early: whenever they refused, 5.8 to 6.0 of their 6 cores were busy. They wasted work in two ways.

| Cause | Evidence, on three nodes of 2 cores | Fix |
|---|---|---|
| A search is checked on its HTTP head, before its counting round and before its query, each time against 20 ms. The first check did not see the admitted searches that wait for a read barrier, so it admitted too many. | 30 to 45% of the refusals came after parsing, and some after counting | The first check counts those searches, up to twice the length of the queue. Any more wait for a stalled barrier. |
| Cached term counts were used as soon as two searches had seen the same text. Under steady writes, the text then often changed before the query. | Near the peak, 4 to 5% of all searches ran twice. Others counted twice. | The cache is unused for 250 ms after a change of text. |

[The design's journal](admission.md#refusing-before-the-work) has the runs, and the option that failed.
**The fix is incomplete:** a search of a costly shape is still refused after its counting round. And 18,000 a second remains beyond the capacity of those nodes.

## Cost

For 250 ms after a write of text, every scored search takes a counting round. No score and no message changes.

## Test

`OverloadLimitsTest.overloadIsRefusedBeforeTheBarrier`, `FanOutTest.tasksArePendingUntilTheirBarriersHavePassed` and `ExactStatisticsTest.noSearchRunsTwiceUnderSteadyWrites`.

## Several shards

The first check sees only the coordinator's own queue. So on [twelve nodes with four shards](admission.md#larger-nodes-and-several-shards), half of the counting rounds belonged to searches that were then refused.

| Cause | Fix |
|---|---|
| Each shard decided each round anew, and a shedding queue crosses its target of 20 ms many times a second. | From feature version 5 on, a request says that an earlier round has completed. A node that sheds its cheapest searches accepts it up to a queue of 35 ms. |
| A coordinator remembered a refusal for about 5 ms, and then sent every search to all shards again. | While all replicas of a shard have refused within 250 ms, `SearchThrottle` admits 1.2 times what the index has recently accepted, before compiling. It ignores single shards, jobs, and refusals of only one cost. |

A throwaway build switched between the variants each second for a minute. Three nodes of 2 cores held 300,000 listings in six shards of one copy, and were offered 12,000 searches a second. The host's other 24 cores ran builds and tests.

| Variant | Answered a second | p50 / p99 on the coordinator, ms | Sub-requests of refused searches, a second |
|---|---|---|---|
| Neither | 3,787 | 28 / 208 | 17,759 |
| The throttle | 4,173 | 21 / 50 | 2,950 |
| The tolerance | 4,497 | 29 / 64 | 9,223 |
| **Both** | 4,360 | 24 / 69 | 2,031 |

So the throttle saves the shards' work, but beside the tolerance it answers no more searches. The 208 ms may be one stall of the host. At 5,000 a second, all variants answered 4,600 to 4,800.

**What failed.** The throttle first ran after the compilation. On six nodes of one core it then cut the wasted sub-requests by 90%, but answered 7 to 15% fewer searches at 7,000 a second,
probably because the shorter queues no longer triggered the cheap refusal of the HTTP head. A factor of 1.6 did not help. Those nodes were not measured again with the earlier check.
With two shards of three copies on them, no variant changed the answered rate by more than 7%.

**Cost.** A search of several shards takes one lock for each index. After an overload, the throttle can refuse searches for up to 250 ms more.

**Tests.** `ExactStatisticsTest.shardThatHasCountedASearchAcceptsItsQueryJustAboveTheTargetDelay` and `searchesThatASheddingShardRefusesRarelyStartACountingRound`, `SearchPhasesTest.searchesThatOneShardKeepsRefusingRarelyReachTheOthers` and `SearchThrottleTest`.
