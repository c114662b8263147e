# A disk from when its node was the only voter served alone

**Found by** an independent tester (a model).

**Symptom.** A disk was copied while its node was a one-node cluster, or while an index had no replica. After the growth to three voters, that node started from the copy before its peers. It served stale reads, and acknowledged writes that were then deleted with its quarantine.

**Cause.** A log with one voter elected itself without [the rule for unproven disks](bug-last-second-rollback-loses-writes.md).

**Fix.** An unproven sole voter asks `SoleVoterCheck`. A shard needs a map that was confirmed since the start, and the metadata group needs the map of each seed. Every other voter in that map must have confirmed the disk's epoch, or be expelled.
Only a process that takes part in a recovery skips the seeds. The first fix skipped them after any expulsion, and a second tester showed the bug with a copy of a survivor's disk.
A node that finds its disk rolled back also keeps the shards that it led alone in `quarantine/`.

**Cost.** After a reboot, a shard with one copy waits for the metadata group's majority, and for up to two more elections of 0.4 to 0.8 s. A sole metadata voter waits for its seeds, and logs which.
At first its `/_ready` answered 200 meanwhile. `HealthView` now makes it `unavailable`, and names the seeds as the cause.

**Open.** A one-node disk whose `cluster.seeds` names no other node equals that of a real one-node cluster, which must serve.
Without a reboot the record in shared memory shows the rollback, but a real one-node cluster may be restored from a copy too, so it is not used.

**Test.** `SoleVoterRollbackScenarioTest`. `formerOneNodeClusterWithoutSeedsLosesNoWrite` is expected to fail.
