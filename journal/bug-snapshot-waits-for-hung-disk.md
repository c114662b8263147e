# One hung disk stopped snapshots

Found by an independent tester (a model). With fsync blocked on one of three nodes, a snapshot of 101 documents was still
running after 90 s.

## Cause

A capture was repeated for as long as its node was reachable. Uploads, downloads and the repository operations of the
controller had no timeout either, and four hung copies blocked all later ones of that node.

## Fix

A replica whose log is stalled refuses a capture. An idle log reports no stall, so a capture also ends after 30 s, and four
times that at each repeat on the same node.

Every file operation reports its progress to a `StallDetector`. After 20 s without any, an upload moves to another replica,
a restore continues without that voter, and an operation of the controller fails. A stalled copy frees its permit. Waiting
for the rate limit is no stall.

The first version counted each download of a node separately. With 14 shards and four permits, the restore then needed four
timeouts to notice one hung disk.

## Cost

A checkpoint that takes over 30 s moves the shard to another replica, which copies it whole.

## Test

`SnapshotScenarioTest.snapshotUsesAnotherReplicaThanOneWhoseDiskHangs`,
`RestoreScenarioTest.restoreContinuesWithoutAVoterWhoseDiskHangs` and `restoreFailsIfTheOnlyDiskOfAShardHangs`.
