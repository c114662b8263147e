# Retries of a failing joiner kept other shards from being repaired

Found by an independent tester (a model).

## Symptom

A replacement disk was too small. Three or four of nine shards got a substitute copy on another node, and the rest stayed at two
copies.

## Cause

A shard gets a substitute only after its planned node has failed to join. The first two shards retried that node at once, and so
always held both of its incoming copies.

## Fix

Retries are planned after first attempts, take turns, and start only on a node that receives no other copy. That also leaves one
copy for search replicas.

## Cost

Once the node is repaired, it receives the copies that had failed one at a time.

## Test

`VoterChangeScenarioTest.everyShardGetsASubstituteWhileOthersRetryThePlannedNode`.
