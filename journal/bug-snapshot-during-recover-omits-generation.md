# A snapshot omitted a generation that a recovered map lacked

Found by the project's own records. A snapshot that started during `kavra recover` succeeded with half of the index.

## Cause

The required partitions came from the controller's map before the recovery had repaired it.

## Fix

An attempt waits for the end of the recovery. The repair leaves a lost generation opening although it has writes, so after a recovery of the map an attempt also waits for that rollover.

## Cost

A snapshot fails if either wait takes over 30 s.

## Test

`RecoveryOverlapScenarioTest.snapshotHasTheGenerationThatTheMapHasLost`.
