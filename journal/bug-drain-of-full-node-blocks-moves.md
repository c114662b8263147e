# Draining a full node blocked its moves

Found by an independent tester (a model).

## Symptom

After the full node of a target was drained too, the moves and both drains never ended.

## Cause

A move that had seen a full replica waited until the target had as many voters as the source, even if fewer were planned.

## Fix

`PartitionExport` waits for at most the target's planned voters. It still remembers a removed replica that lacked space, or the move would end with too few copies.
It forgets the failures and damage reports of removed replicas.

## Cost

None.

## Test

`FullTargetScenarioTest.moveEndsWhenItsFullReplicaIsDrainedWithoutAReplacement`.
