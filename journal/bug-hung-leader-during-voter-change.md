# A leader with a hung disk kept its shard during a copy

Found by an independent tester (a model).

## Symptom

The leader's fsyncs blocked while a drain copied its shard. It never handed over, and every write got 429.

## Cause

`Leader` refused any transfer while a voter change was pending, and the change needed its disk.

## Fix

A joiner that still copies no longer prevents a transfer to a voter. It is not promoted during the transfer, and the controller
repeats its request on the next leader. This covers full disks, packet loss and SIGTERM too.

## Cost

None known.

## Test

`VoterChangeScenarioTest.leaderWhoseDiskHangsDuringACopyHandsOver`.
