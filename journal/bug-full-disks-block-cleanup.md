# Nearly full disks prevented freeing space

Found by an independent tester (a model).

## Symptom

With under 64 MiB free on every node, no index could be deleted and no node could join.

## Cause

A leader without the reserve refused every entry, also in the metadata group.

## Fix

The state machine says whether a command needs the reserve. Only writes other than deletes, imports, restores and the changes of a
move do. Everything else needs 2 MiB.

## Cost

None known.

## Test

`DiskSpaceScenarioTest.documentsAndIndicesAreDeletedAndNodesJoinWithoutTheReserve`.
