# Overload was shed too late

Found by independent testers (models), and in the project's own records.

## Symptom

Just above the peak, searches queued for 2 s and almost none got 429. At ten times the peak, a node answered under half of its peak. When that load came after a quiet minute, searches had a median of 3 s.

## Causes and fixes

| Cause | Fix |
|---|---|
| A busy compiler suspended shedding for 10 s, and an overload keeps the compiler busy by reaching new code. | The tolerance needs tasks that take 1.75 times their usual CPU time, or a new process. |
| Without a surge over a known rate, a queue could grow for a second. | `StandingQueueDetector` reports a queue of 128 searches that has not drained for 200 ms. |
| A search that counted its terms waited in the queue three times: for the count, for the coordinator's sum and for the query. | Small sums need no task, and a cheap count goes first. Admission includes the searches that are being counted. |
| An overloaded node served searches that had waited 250 ms, and a costly level stopped shedding below 32 tasks. | The wait is 50 ms. A level sheds at any length once it is overloaded, and when a cheaper one does. |
| One event loop saturated its core with refusals, while the other core was partly idle. | Connections beyond 128 for each loop also use the other cores. An overloaded node polls every 5 ms. |

[The design's journal](admission.md#refusing-in-time) has the measurements and the failed attempts.

## Cost

A node within a tenth of its capacity refuses a few searches where it used to answer them late. Beyond its capacity, a search over many shards fails if one of them has queued it for 50 ms.

## Test

`LoadShedderTest`, `OverloadLimitsTest` and `BatchingEventLoopGroupTest`. `kavra bench --scenario overload` checks the limits; its limit at ten times the peak went from 90% of the peak to 70%.
`LoadShedderTest` had required a second of queueing, and `ShapeMixTest` a backlog of 2,000 tasks at the start of a flood. They now require 200 ms, and at most 1,000.
