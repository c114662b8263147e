# A snapshot mixed aliases and a write block of different times

Found by an independent tester (a model). After a swap during a snapshot, the restored alias refused writes or was missing.

## Cause

The index list was that of the request, the aliases those of the start of the job, and the settings those after the checkpoints.

## Fix

The job stores an `AliasState` for each index, from the map that selected the indices. Before feature version 5 only [the controller keeps them](bug-fixes-wait-for-finalization.md), which leaves
a snapshot that another controller restarts across a swap without the alias. Making cutovers and snapshots wait for each other was rejected: it delays a cutover by a whole queue, and misses manual swaps.

## Cost

Version 5 adds `aliasStates` to a snapshot job.

## Test

`SnapshotOverlapScenarioTest.aliasesAndWriteBlockAreThoseOfTheRequest`.
