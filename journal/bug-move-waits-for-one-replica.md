# One replica stopped a move

Found by an independent tester (a model). A move stayed in `copying` while one follower of the target had a hung disk, or
while the link between the two leaders was cut.

## Cause

The source waited for every replica that reported a running download, whether or not it progressed. A leader of the target
that lacked the files never logged `Import`, although a majority had them.

## Fix

A replica whose answer has not changed for 5 s is no longer awaited. While it loads the files, it gets another second for
each 10 MiB. A leader that lacks the files passes the leadership to a voter that has them.

## Cost

A replica that was only slow copies a checkpoint of the whole shard afterwards.

## Test

`MoveFaultScenarioTest.moveContinuesWithoutAFollowerWhoseDiskHangs` and `moveContinuesWithoutTheLinkBetweenTheLeaders`.
