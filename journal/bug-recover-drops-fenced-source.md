# A recovery dropped the only complete copy of a moving partition

Found by a model reading the code, and reproduced in the simulation.

## Symptom

A move's target had logged the activation, and its source had not yet dropped the partition. The target was recovered without the
files of the import. Afterwards the index had 13 of 20 documents.

## Cause

The recovery left a listed move to the target's log, which reported it as activated, so the source dropped its copy.

## Fix

While such a target is suspended, the source reclaims the partition and the move leaves the map. The target drops its incomplete
copy before it resumes.

## Cost

Writes that the target had acknowledged since the activation are lost, instead of all earlier documents.

## Test

`SingleCopyFaultScenarioTest.replicaWithADamagedImportContinuesAfterARecovery`.
