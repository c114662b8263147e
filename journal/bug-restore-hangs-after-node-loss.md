# A restore waited for a lost node

Found by an independent tester (a model). With `number_of_replicas: 0`, one node got a new disk during the download. The
restore never ended, and every later snapshot waited behind it.

## Cause

`ShardRestore` polled without a limit, and the planner replaces no voter of an unopened index.

## Fix

The controller fails a restore once a shard has no majority without its lost, superseded or expelled nodes. A timeout
suffices here, because an unopened index has acknowledged no write. Planning the shard again was rejected: a voter change
needs the old majority.

The other waits of a restore have limits too: 50 s without progress while the nodes answer, plus the time to open the files;
30 minutes while they do not; and 60 s for opening the indices.

## Cost

A restore fails if most nodes of a shard are down for longer than `cluster.repair_delay`, even if they return.

## Test

`RestoreScenarioTest.restoreFailsOnceTheOnlyNodeOfAShardIsLost`.
