# A repair filled a node's column memory

Found by an independent tester (a model).

## Symptom

After the loss of one of six nodes at 60%, the last node of its zone reached 130%. Every new document got 429, and health was green.

## Cause

Lack of memory only ranked a joiner lower. Moves were limited only by the engine, at 120%.

## Fix

`ColumnUsage.wouldReachLimit` forbids the join, unless the node would hold no more than a voter that is already full. `MoveMemory` lets moves fill a
node to 95%, and beyond that run singly if the layout fits. `PlacementProblems` makes health yellow, and names the node.

A first version let a single move pass the limit if another node could later take the shard. The generated test showed it overfilling nodes in 34 of 150 seeds.

## Cost

A shard keeps two copies while no node of the missing zone, or any other, has room. A drain that does not fit stops at 95%. From feature version 5, the health summary has one more field.

## Test

`TightPlacementTest`, and `ColumnLimitPlacementTest.healthIsYellowWhileAVoterIsAtItsColumnLimit`. `FullHeapIT` waited for green at the column limit, and now waits for all copies.
