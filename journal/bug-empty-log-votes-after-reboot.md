# A log that looked empty let a shard forget writes

**Found by** the project's own records.

| Case | Cause | Fix |
|---|---|---|
| A voter was rebooted on a disk from before a shard's first entry, and voted without the shard's writes. | An empty log without a record in shared memory counted as that of a new group. | `ExistingGroups` keeps, in shared memory, the groups of the first map that the node confirms after a reboot. Only another group is new. An empty log of a listed group, or of any group before that map, follows the [rule for unproven disks](bug-last-second-rollback-loses-writes.md). |
| The only voter with the writes had a damaged checkpoint, and its rebooted peers elected a leader without them. | After five refusals of a new checkpoint, that voter reported an empty log. The refusals mean that the peers lack its entries. | It answers with a 503, so the peers withhold their votes, and `kavra recover` lists the shard. |

**Not chosen.** Treating every empty log as unproven: the creation of a shard, and each rollover, would need all of its voters. Keeping the list in the process: a restart of a voter that missed a creation would stop the shard beside one failed node.

**Cost.** One read of the metadata group and one small file at each start. A voter that has missed a shard's creation and is then rebooted needs both other voters once.

**Tests.** `RollbackScenarioTest`: `rebootedDiskFromBeforeTheFirstEntryDoesNotVote`, `voterThatMissedACreationWaitsForTheThirdVoterOnlyAfterAReboot` and `replicaWhosePeersLackItsCheckpointDoesNotCountAsEmpty`.
