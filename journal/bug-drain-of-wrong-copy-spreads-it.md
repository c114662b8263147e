# A drain spread the wrong copy and deleted the correct one

Found by an independent tester (a model).

## Symptom

Two copies differed (`no_majority`). The operator drained the node with the wrong one, as the manual says. Both remaining nodes
then lacked about 100 of 300 acknowledged updates, under green health.

## Cause

Only health read the outcome. The planner emptied the shard by moves, which its leader exports, or added a voter, which copies its
leader. The leader could be the draining node.

## Fix

- `DivergencePlanner` replaces the other planners for such a shard. It adds no copy, and removes only drained replicas and those
  without usable files. It removes a lost voter only if a drain needs that for a majority.
- Moves do not start, and running moves and joins are aborted. A snapshot of the index fails. A recovery prefers a survivor that is not draining.
- The removal of a replica makes the next comparison due at once.
- Each replica stores a `disputed` marker with the outcome. One that has it, or the `quarantined` marker, is moved to `quarantined-replicas/` when
  it leaves a shard that still exists.

A transfer of the leadership alone would race with the export, and a joiner falls back to any voter.

The markers, the expulsion file, the vote file and the metadata checkpoint were tested with `Files.exists`, which is false after an I/O
error. `DurableFiles.exists` throws instead.

## Cost

A lost replica of such a shard is not replaced until an operator acts. A quarantined replica keeps its disk space.
A compared replica that needs a peer's checkpoint during `no_majority` is quarantined instead, so a shard of two voters then needs a recovery.

## Test

`ComparisonScenarioTest.drainKeepsTheOtherOfTwoDifferingReplicas` and `replicasWithoutAMajorityAreNeitherCopiedNorMoved`, `DisputedReplicaScenarioTest`, `DataDirectoryTest`, `ShardDirectoryTest`.
