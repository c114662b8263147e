# A partial cut left a partition fenced

Found by an independent tester (a model). Only the links between the source's leader and the target were cut, at a cutover.
The partition refused writes until the cut ended.

## Cause

Only the source's leader drives a move. It retried without a limit, and its own group gave it no reason to step down.

## Fix

During a move, `TargetLinkMonitor` probes the voters of each target. If most are silent, it asks the followers to probe
them, and passes the leadership to one that reaches strictly more targets.

Rejected: a transfer after any timeout. A target without a majority would make the source change its leader every few
seconds.

## Cost

One small message to each voter of a target, twice a second during a move. A fenced partition waits about 3 s.

## Test

`MoveFaultScenarioTest.followerTakesOverFromALeaderThatIsCutOffFromTheTarget`.
