# A restarted peer supplied no checkpoint

Found by an independent tester (a model).

## Symptom

Two checkpoints were damaged, and the intact node had been killed. The shard stayed red.

## Cause

A damaged replica votes only after it has a new checkpoint. The restarted peer could offer none that was recent enough, because it
applies nothing without a leader.

## Fix

The request names the entry before the first one of the local log, which is committed. A peer that has this entry commits up to
it. If the local log starts at the first entry, a checkpoint of the empty state suffices. Ratis does not store that entry's term, so the term of the next one is compared.

## Cost

None known.

## Test

`ReplicaRepairScenarioTest.damagedCheckpointsAreRestoredFromARestartedPeerWithoutACheckpoint`, for a shard and the metadata group.
`LogContract.suppliesACheckpointForATruncatedLogWithoutALeader` covers both logs.
