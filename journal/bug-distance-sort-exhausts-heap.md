# A sort collected distances without reserving them

Found by an independent tester (a model).

## Symptom

A `_geo_distance` sort in mode `avg` of a document with 250,000 points ended the node.

## Cause

`CombinedSortColumn` kept a distance for each pair of a point and an origin, in a list that each reader retained.

## Fix

`ReservedLongList` reserves its array before it grows, and frees it after the batch. It serves every sort that combines values.

## Cost

Such a search gets 413 on a small heap.

## Test

`SearchAllocationTest.distancesOfASortAreReserved`.
