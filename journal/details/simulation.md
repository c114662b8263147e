# The simulation

As of release 0.4.0. [The manual](../../docs/README.md) has the summary.

The simulation runs whole clusters on one thread, with a seeded clock, network and disk. A seed
determines a run completely, so every failure can be replayed.

```sh
bin/simulate --count 1000          # seeds 0 to 999, on all cores
bin/simulate                       # 100,000 seeds
bin/simulate --seed 4242           # replays one seed and prints the nodes' logs; --debug adds every request
bin/test --long DeliberateBugTest  # shows that the checkers can fail
```

`bin/test` runs 100 seeds. A failure prints its seed and the command that replays it. A seed stands for
the same run only at the same commit. [The journal](../simulation.md#results) lists the seeds that have been run.

## What runs

| Shipping code | Substitutes |
|---|---|
| `ClusterNode`: write and search coordinators, shard state machine, moves, rollover, controller, planner, membership | The engine and searcher: sorted maps of a few dozen documents |
| Acknowledgement tracking, read barrier, voter changes, checkpoints, file transfer | Threads and clocks: one event queue |
| The built-in Raft log, with its file format | Sockets: a network that carries the real encodings |
| | Disks: in-memory file systems |

It does not cover Lucene, HTTP, Netty, Apache Ratis, or races between threads inside one task. A crash
falls between two tasks, so it loses queued writes but does not tear one.

## One run

Three to six nodes form a cluster and create an index. Clients write, delete, get, search and count
through random nodes while 30 random events happen. Then all faults end. The cluster must become green
and balanced within two simulated minutes, answer every pending request, and serve new ones. In half of the runs, searches take
a frame, as on a busy node. A fifth of the runs have feature version 5, where those searches take two waves.

| Kind | Events |
|---|---|
| Processes | Crash, graceful stop, pause, slow threads, restart of all nodes, clock jump, leadership transfer |
| Network | One-way and two-way cuts, loss, reordering, duplicates, messages up to 8 s late |
| Disks | Slow, full, emptied, rolled back, damaged |
| Operations | Moves, aborted moves, rollovers, joins, drains, dynamic fields |

Faults prefer leaders and the controller, and some are aimed at the moment a step of a move or voter
change is sent. A run loses at most one disk, and only in a settled cluster.

## Checkers

Each write carries a unique value. The checkers compare what clients see with the changes that replicas
apply.

| Class | Fails when |
|---|---|
| `I1MapIsAHint` | The settled map disagrees with the shards' logs, or a request fails while control messages are dropped |
| `I2QuorumApplied` | A write is acknowledged while a majority of the voters has not applied it |
| `I3AtMostOnce` | A write is applied twice, or the items of a bulk for one id are reordered |
| `I4RefusalIsFinal` | A refused write is applied, or a request fails with an undocumented error |
| `I5FreshSnapshot` | A read or a short page misses an acknowledged write, or a hit mixes two versions |
| `I6ExactCover` | A search returns an id twice, or a count is impossible |
| `I7PlacementIndependence` | Quiet nodes return different pages, or equal titles score differently |
| `I8ReplicaContent` | A settled replica lacks the last change of a document. The engine's tests cover flushes and merges. |
| `I9IdLocation` | An id is live in two partitions, or an old generation accepts a new id |
| `I10SingleOwner` | Two shards own a partition, replicas disagree on a change, or a change is lost |
| `I11DiskIdentity` | A node opens a log that it lost, unless the group has since removed it (damage) or committed a new voter (rollback); a rollback stays undetected; a replica stops without a full disk or a damaged checkpoint of its own |
| `ReplicaComparisonChecker` | A comparison reports replicas as different, or one that is requested in a settled cluster does not end with equal digests |
| `GreenHealthChecker` | Health is green although the metadata group or a shard in use has lacked a copy for 6 s, or a copy has lagged, had a hung disk or reached no leader for 15 s |

## Deliberate bugs

`DeliberateBugTest` edits the shipping sources in a temporary directory, compiles them, and runs seeds
until a checker objects. The default suite checks only that each edit matches and compiles.

All are caught, most within a dozen seeds and the rarest after more than a thousand.

| Bug | Caught by |
|---|---|
| Acknowledge before quorum-applied | I2 |
| Skip the read barrier | I5 |
| Answer barriers before recovery | I5 |
| Join a barrier round that was sent | I5 |
| Use a barrier from before the search | I6 |
| Vote for a shorter log | I10 |
| Activate before the fence is quorum-applied | I10 |
| Take a partition back without the target's abort | I10 |
| Forget the seal in a move | I9 |
| Lose writes made during the copy | I5 |
| Drop retry state in a checkpoint | I3 |
| Report an unknown outcome as refused | I4 |
| Write new ids to a sealed partition | I9 |
| Search a fenced partition | I5 |
| Ignore a generation that the map lacks | I5 |
| Trust a shard's truncated result | I6 |
| Forget that a threshold truncates a result | I5 |
| Replace a damaged log with an empty one | I11 |
| Let a rolled-back disk vote | I11 |
| Let an emptied disk vote | I11 |
| Report green without a copy | `GreenHealthChecker` |

## Smaller simulations

`OperationsSimulationTest` runs six seeds of each run below. For others, add `-Dkavra.first.seed=N -Dkavra.seed.count=N` to
`bin/test --long OperationsSimulationTest`, and `-Dkavra.trace=INFO` for the logs.

| Run | Fails when |
|---|---|
| `IndexNameRun`: deletion, re-creation and alias swaps, while half the nodes are cut off for long | A node serves a replaced index, or misses the current one |
| `SnapshotRun`: snapshots and their deletion during faults, moves and rollovers; restores into another cluster | A restored index lacks a write from before its snapshot, or holds an id twice |
| `LostMajorityRun`: most nodes die during moves, often while the survivor lags | The recovered index refuses a write or holds an id twice, or a returning node serves old data |

`CombinedOperationsScenarioTest` takes the same options. A client writes through an alias during random live reindexes, snapshots, restores, mapping changes and
recoveries. It fails if the alias loses a write although its index kept its majority, repeats a `_seq_no` and term, or is restored to a state that never existed, or if one epoch names two schemas.

`LastingFaultTest` gives one node a fault that does not end (a crash, a full, one-way or partial cut, a hung, slow, full or failing disk)
at a random step of a mapping change, creation, move, drain or voter change. The operation must end and the other nodes must
serve. If the operation waits for a node that answers polls but cannot receive a copy, the test drains that node. It runs 50 cases.
`bin/test --long LastingFaultTest` adds 900 seeds, and each fault at each step. `JoinerFaultScenarioTest` gives those faults to a
joiner, and `SnapshotJobFaultTest` gives faults to running snapshots, restores and deletions.

`InterruptedRecoveryTest` restarts the node that runs a recovery at every fourth step, in each state of `RecoveryCase`, and repeats the
recovery. `bin/test --long InterruptedRecoveryTest` adds each step, and the restart of every node.

`GroupFaultTest` runs one replicated group under the same kinds of fault, with random voter changes.
Scripted scenarios for moves and rollovers are in the package `simulation.scenario`. To write one, start a
`SimulatedCluster`, hold back a message with `SimulatedNetwork.holdMessages`, inject the fault, and end
with `Checkers.checkSettledState`.
