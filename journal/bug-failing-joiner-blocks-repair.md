# A failing joiner blocked every repair of its shard

Found by an independent tester (a model).

## Symptom

The node that was to receive a drained replica failed every fsync. It stayed a joiner, also after it was drained itself. Another
voter whose disk was replaced received nothing.

## Cause

A group has one voter change at a time, and a change was abandoned only if its joiner was silent or needed replacement.

## Fix

- A change is abandoned when its joiner is no longer active, or has applied nothing for the repair delay. Time spent copying a
  checkpoint does not count, since verifying a large one shows no progress.
- Successive changes try the planned joiners in turn, and skip one with a failing disk. If all have failed, another node
  takes the missing copy until one succeeds.
- A node whose disk fails for the repair delay becomes `lost`, so that the layout uses other nodes.

## Cost

A node whose disk hangs for longer than the repair delay has its replicas copied elsewhere.

## Test

`VoterChangeScenarioTest.joinerThatCannotOpenItsReplicaDoesNotBlockARepair` and
`nodeWhoseDiskRefusesWritesIsYellowAndThenReplaced`.
