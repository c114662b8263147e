# A joiner with a hung disk filled the disk of its source

Found by an independent tester (a model).

## Symptom

The source of a checkpoint never truncated its log again, and lost its disk reserve.

## Cause

The joiner renewed its lease by a timer, whether or not the copy made progress.

## Fix

`CheckpointDownloader` stops renewing after 5 s without a new byte, plus 1 s for each 10 MiB once all have arrived. The lease expires 20 s later.
The fix is on the joiner, so it does not cover a joiner of release 0.4.0.
The lease also outlasts a joiner that was killed. In one of two such runs, clients wrote 390 MB meanwhile, and the source fell to 61 MiB, below its reserve of 64.

## Cost

A copy that pauses for longer starts again from a newer checkpoint.

## Test

`JoinerFaultScenarioTest.joinerWithAHungDiskStopsRenewingItsLease`.
