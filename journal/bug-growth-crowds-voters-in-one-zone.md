# Growth put two of three voters in one zone

Found by an independent tester (a model).

## Symptom

While 4 nodes in three zones grew to 6, a shard had two voters in one zone, under green health.

## Cause

The joiner and the leaving voter were chosen independently, and neither by zone.

## Fix

`VoterStep` chooses them as a pair, and takes no step that has fewer zones than both the current and the planned voters. That covers the metadata group
and drains. The repair of a draining shard chooses by zone. Health is yellow while the planned voters survive a zone's loss and the current ones do not.

## Cost

A drain waits if only a node of another zone could take the copy.

## Test

`TightPlacementTest.planKeepsZonesAndLimitsAndEndsOrNamesItsCause`.
