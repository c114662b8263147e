# An added copy was deleted while it loaded

Found by an independent tester (a model).

## Symptom

With a shard at 60% of the column limit, a new node copied and deleted its search replica 17 times in 120 s.

## Cause

The node's used bytes included the loading columns, but its replica's size did not, so the controller added the shard a second time.

## Fix

`ColumnUsage` judges a copy that the map lists by the sizes of the node's groups, and not by its used bytes. It admits a copy up to 90% and drops it
only past the limit. That also covers a replica that reopens, and needs no new field in the report.

A voter that holds its old and new columns for over 30 s, and so keeps its node at the limit, can still be replaced. Its node does refuse documents meanwhile.

## Cost

For a further copy, a loading one still counts twice, which delays the further one.

## Test

`TightPlacementTest.loadingCopyCountsOnceAndBeforeItIsReported`.
