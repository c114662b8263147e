# Running search replicas did not expose a rolled-back voter

Found by an independent tester (a model).

## Symptom

A voter restarted from an older disk while the intact voter was down, and elected a leader without 100 acknowledged writes. Two search replicas had
applied them, and kept answering from that history.

## Cause

A node announced its disk epochs only to voters and joiners.

## Fix

A voter also announces them to its search replicas, and opens its replica only after each has answered or timed out. The
[rule for an unproven disk](bug-last-second-rollback-loses-writes.md) covers the last second, and search replicas that are down.

## Cost

One small request a second from each voter to each node with one of its search replicas. A silent search replica delays a voter's start by up to a second.

## Test

`RollbackScenarioTest.searchReplicaExposesARolledBackVoter`.
