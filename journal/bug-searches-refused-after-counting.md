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
**The fix is incomplete:** a search of [several shards](admission.md#larger-nodes-and-several-shards), or of a costly shape, is still refused after its counting round. And 18,000 a second remains beyond the capacity of those nodes.

## Cost

For 250 ms after a write of text, every scored search takes a counting round. No score and no message changes.

## Test

`OverloadLimitsTest.overloadIsRefusedBeforeTheBarrier`, `FanOutTest.tasksArePendingUntilTheirBarriersHavePassed` and `ExactStatisticsTest.noSearchRunsTwiceUnderSteadyWrites`.
