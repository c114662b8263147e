# A repair replaced the only complete checkpoint with an empty one

Found by an independent tester (a model).

## Symptom

One transient EIO made an intact checkpoint count as damaged. The replica installed that of a joiner that was still copying, and
deleted its own. A restored partition was lost.

## Cause

Any checkpoint that reached the start of the local log was accepted. But an import or a restore cannot be replayed once a
checkpoint has replaced its files.

## Fix

The log is scanned for the last such entry, and the new checkpoint must include it. Until a peer has one, the old files stay, and
each attempt opens them again.

## Cost

Each attempt at a repair reads the whole log.

## Test

`ReplicaRepairScenarioTest.checkpointIsNotReplacedByOneThatPrecedesAnImport`.
