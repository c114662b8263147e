# Copies cycled back to a node with a smaller heap

Found by the project's own records.

## Symptom

About every 40 s, the small node lost its copies and received several again, and new documents got 429.

## Cause

Each returning copy was checked alone, against a report that lacked the others. A replica's size also left out its buffered
columns, which count against the limit. With only the first cause fixed, the cycle continued.

## Fix

Replicas report the same figure as their node. `ColumnUsage` counts the joining copies of the map, and a node gets one copy with data in each run of the planner. A full voter can hand its vote to a search
replica with room. A voter that blocks moves for 30 s is replaced before it reaches its limit, and does not return for 60 s.

## Cost

Writes that fill a small node still get 429 for 30 s and the copy.

## Test

`LimitedColumnBytesTest`, `TightPlacementTest.loadingCopyCountsOnceAndBeforeItIsReported`, and `ColumnLimitPlacementTest.voterThatBlocksADrainIsReplacedBeforeItReachesItsLimit`.
