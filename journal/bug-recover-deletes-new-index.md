# A recovery deleted an index that had just opened

Found by a model reading the code, and reproduced in the simulation.

## Symptom

The metadata group was lost right after a restore or a creation. `kavra recover` continued from a stored map that showed the index
as unfinished, and deleted it.

## Cause

The index opened before its hosts had stored the map. [The earlier fix](bug-recover-deletes-restored-index.md) only shortened that
time.

## Fix

Before it publishes a new index, the controller makes each reachable host fetch and store the map with the pending change. A
recovery completes that change. A host that does not answer within 2 s is skipped, so that one hung disk blocks no creation. If
only such hosts survive, [the shards decide](bug-recover-drops-index-with-writes.md).

## Cost

A creation or restore waits for one more write of the map, or for 2 s if a host hangs.

## Test

`RestoreScenarioTest.recoveryKeepsAnIndexThatOpenedJustBeforeACrash`.
