# A node with almost no disk space failed writes and stalled voter changes

**Found by** the long `LastingFaultTest`, with the seeds 19358, 19608 and 20008. The last row was found by reading the planner.

| How it showed | Cause | Fix |
|---|---|---|
| Writes got 503 although most voters had space | A leader without its reserve refused them until its next timer began the handover | It answers `NOT_LEADER`, which is retried |
| A shard lacked a copy for minutes, with no substitute | Its joiner installed one checkpoint after another but received no entries, which counted as progress | The change is abandoned after 10 s without the reserve |
| The drain of another node never ended | A move needed exactly the planned voters on both shards | An active substitute counts for a node that has failed to join |
| The full node downloaded a copy every 20 s, without end | Only an open replica reported a lack of space | Each node reports it, and is not retried while a substitute holds the copy |
| A voter or search replica that got no entries was not replaced until it needed a checkpoint | Only a failed download asked for a replacement | After 30 polls without the reserve, a substitute takes an unusable copy |

The second fix alone raised the failures of seed 20008 from 13 to 20 of 37 drains. The test drains the full node if a move waits for it.
In the traces of step 17, the older build is saved by a second layout. With the faster retries the full node has already left both shards, so no move
waits for it.

**Tried.** Ending the node's report as soon as it has the reserve failed 3 of 278 drains: deleting the abandoned copy restored the reserve,
and the next download took it again. The report now ends at twice the reserve.

**Rejected.** Removing the node from the layout moves all of its data to nodes that may be almost as full, and then back once it is empty.
Storing the substitute in the plan makes the full node look underloaded to the balancer, and keeps a copy in the wrong zone for good.
So the plan keeps the node, and `rebalancing` stays true until it has space or is drained.

**Cost.** One more flag in each replica's and each node's report, and one read of the free space per second. A node that has the reserve, but
no space for the copy, is still retried every 10 s. It refuses before it downloads.

**A full founder.** A drain's layout can make the full node a founding voter of a new shard. Its empty copy counts as current, so it got no substitute, and
the move into that shard still waited for its download after seven minutes. Such a copy is now replaced while its shard is a move's target. A first version
also replaced the voters of a target whose disks are all full, which failed three tests that expect such a move to wait and report its failure. It now applies
to a single full voter. `FullTargetScenarioTest.moveOfADrainEndsWhileAJoinerIsFull` shows it, in the simulation only.

**Test.** `FullTargetScenarioTest.requestedMoveEndsWhileAJoinerOfItsTargetIsFull` and `moveOfADrainStartsWhileAJoinerIsFull`,
`LastingFaultTest.writesSucceedWhileALeaderLosesItsDiskReserve` and `drainEndsIfTheTargetOfItsMoveHasASubstituteForAFullNode`,
`AlmostFullJoinerScenarioTest` and `FullReplicaScenarioTest`.
