# A smaller group kept its failed voter

Found by an independent tester (a model).

## Symptom

Every fsync failed on one of three nodes. Lowering `number_of_replicas` to 1, or draining a healthy node, removed an intact voter.
The shard or the metadata group stopped, and could not undo the change.

## Cause

The planner counted every reachable node as able to vote, and the leader appended a removal without looking at the remaining
voters.

## Fix

The planner counts only replicas that are current, connected to their leader and able to write. Nodes now report their metadata
replica, and whether the write of their disk epoch fails, which exposes a failed disk under an idle group.

Reports can be a poll old, so the leader checks too. It records new voters only once a majority of them has applied everything
that preceded the request, and refuses a removal that leaves no responding majority.

## Cost

The change waits until the failed node is repaired or lost.

## Test

`VoterChangeScenarioTest.lowerReplicaCountKeepsTheTwoIntactVoters` and `drainKeepsTheTwoIntactMetadataVoters`.
