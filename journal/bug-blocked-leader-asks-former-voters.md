# A leader without files asks only former voters for a checkpoint

An independent tester (a model) saw it in the logs of a run after `kavra recover`.

## Symptom

A voter that lacked the files of a restore became the leader, and asked only expelled nodes for a checkpoint. The shard was
unavailable meanwhile.

## Cause

`GroupReplica.getPeers` and `GroupLeader.yieldLeadership` use the last applied configuration. A replica that is blocked at an entry
has not applied the later ones, so it neither copies from a newer voter nor transfers the leadership to it.

## Failed attempt

Adding every follower with a higher applied index to `getPeers` passed the test below, but failed
`oneReplicaWaivesAnOptionalCheckpointOnlyOnceItsSourceIsLost` with a learner.

## Fix

Both also use the voters of the newest configuration that the log has stored.

## Test

`GroupReplicaTest.blockedLeaderCopiesFromAVoterThatWasAddedAfterItsBlockedEntry`.
