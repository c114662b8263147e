# The moves of an abandoned shard blocked other moves

Found by a model reading the code, and reproduced in a unit test.

## Symptom

Moves from or to an abandoned shard counted against the limits of their nodes until the index was deleted, so other moves on those
nodes could not start.

## Cause

`MoveScheduler` exempted only shards without a reachable majority. The nodes of an abandoned shard can be reachable.

## Fix

An abandoned shard counts as having no majority. Its moves use no capacity, and no new one starts.
An independent tester (a model) suspected the same of copies: the voter changes and search replicas of a shard without a majority
now leave the incoming copies of their nodes to other shards.

## Cost

None known.

## Test

`MoveSchedulerTest` and `VoterPlannerTest`.
