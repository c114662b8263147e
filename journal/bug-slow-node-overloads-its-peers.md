# A slow node left service although its peers were saturated

Found in the project's own records.

## Symptom

Directly after a bulk load, a slow node gave its traffic to two peers at 100% of their CPU, and up to 66% of the searches failed.

## Cause

`SlowNodeDetector` counted the peers that serve, but not what they could still take.

## Fix

From feature version 5, a node that is about to leave asks the nodes that share its shards for their spare cores (`PeerCapacity`). It leaves only if those cover its own mean use of
the last 8 s. A peer reports its most spare cores of that time, because coordinators move traffic away before the node leaves.

## Cost

A new message. Beside saturated peers a slow node also keeps its leaderships. A node that has left does not return when its peers become saturated later, and the sum does not tell
which peer has which shard. The rule was tested in simulation, and not measured on processes.

## Test

`SlowNodeScenarioTest.slowNodeLeavesOnlyOnceItsPeersCanCarryItsTraffic`, `trafficThatHasMovedToThePeersDoesNotKeepASlowNodeInService`.
