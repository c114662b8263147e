# The read barrier failed its searches in a stall of 20 ms

Found in the project's own records, [with uncached sources](source-reads.md).

## Symptom

A writer that waited 20 ms for its disk failed all searches at its replica's barrier. A coordinator repeats those on another replica, and avoids this one for 250 ms.

## Cause

The barrier gave up at the age at which a coordinator first hedges a waiting read, 16 to 20 ms. The hedge keeps the first request, so a replica that caught up could have answered.

## Fix

The barrier waits 40 ms. A longer stall still moves its searches to another replica, by design: a replica whose leader has died may not catch up before the election.

## Cost

A read that is not hedged, such as an expensive search, changes its replica 20 ms later. The benchmark with evicted sources was not repeated.

## Test

`GroupReplicaTest.barrierWaitsThroughAStallOfThirtyMilliseconds`.
