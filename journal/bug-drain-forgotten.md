# A drained node returned as active

Found by an independent tester (a model).

## Symptom

Three drained nodes were paused for longer than the repair delay. They returned as active and took data, which was lost to the
cluster when they were stopped.

## Cause

The drain was recorded only in the entry of the map that the controller removes for a silent, empty node.

## Fix

The map keeps the last 1,000 ids that left while draining. A joining node names the ids in its quarantine too, so a rollback does
not end a drain. An empty disk is a new node, and joins as active. A mark stored on the node was rejected: a node that is drained
while down never learns of it.

## Cost

The map has one more kind of change.

## Test

`AbsentNodeScenarioTest.nodeThatWasDrainedWhileDownReturnsDrainedUntilTheDrainIsCancelled` and
`drainedNodeStaysDrainedUnderANewIdButNotOnAnEmptyDisk`.
