# A joiner reported a divergence that a recovery had ended

Found by a model reading the code, and reproduced in the simulation.

## Symptom

After `kavra recover` had chosen one of two diverged logs, a new replica stopped and advised another recovery.

## Cause

It applied the mismatched election record before it had received the recovery's record, which ends that check.

## Fix

At a mismatch, a replica waits until its log has committed the read index that it requested after opening. It applies nothing and
serves no read meanwhile.

## Cost

A diverged replica without a leader logs its error only once there is one.

## Test

`RollbackScenarioTest.joinersReplayADivergenceThatARecoveryHasEnded`.
