# A reopened source dropped the only copy of a moved partition

**Found by** a developer (a model), by reading the code. Only the simulation has shown it.

**How it showed.** A move's target activated the partition, and lost its majority before the source dropped it. Its survivor had the log
entries but not the imported files. Every log of the source was unreadable, so `kavra recover` abandoned that shard. When those logs were readable
again, a second recovery reopened it. The index then had 13 of 20 documents. A source without another partition was deleted at once.

**Cause.** The survivor applied the activation without the files, and `MapRepair` gave it the partition. The reopened source asked the target, got
`ACTIVATED`, and dropped its copy.

**Fix.** The target may have acknowledged writes, so the source cannot just reclaim the partition. The two copies are merged:

1. While the source may be reopened, the move stays in the map, or is added to it, and the target hides the partition (`HidePartition`).
2. The reopened source gets `INCOMPLETE`, sends each id for which the target has neither a document nor a tombstone, and then drops its copy.
3. The same command recovers the target again, which removes the ids that a later generation holds and activates the partition.

**Still open.** The survivor replays its writes without the imported documents. A partial update of such a document is lost, and a `create` or an upsert
replaces it. `updatesOfATargetWithoutFilesSurviveTheMerge` is expected to fail.

**Failed attempt.** The survivor kept the partition's operations and tombstone expiries in its checkpointed metadata, undid them at `HidePartition`, and
applied them again at the activation, with `_seq_no`s and `if_seq_no` conditions shifted by one offset. That passed the test above, and a test of refused
creates and conditional updates across restarts. It was not merged:

- A sealed partition passes writes for ids that it lacks to a later generation on the same shard, so a refused `create` still replaced a document. Removing
  those ids there after the second replay did not help. The probable cause is that the duplicate check has already removed them from the reopened source.
- The operations are on the heap, so they were limited to 16 MiB, past which the loss remains. In a test of that limit, the recovery exhausted the
  simulation's 64 MiB file system. Whether the larger checkpoints caused that was not determined.
- By reading: write budgets count other work without the documents, and the second replay has the newest mapping, so a write can be skipped or applied twice.

An exact fix must keep the shard's checkpoint and log until the source is readable, with the whole shard unavailable. That was not tried.

**Cost.** The partition is unavailable until the source is reopened or its nodes are expelled. One new command in format 3.

**Test.** In `InterruptedRecoveryTest`: `reopenedSourceKeepsAPartitionThatItsTargetActivatedWithoutFiles`,
`hiddenPartitionIsServedOnceItsSourceIsExpelled` and the cases `REOPENED_SOURCE_AND_*_WITHOUT_FILES`.
