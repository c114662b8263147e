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
replaces it. A fix must keep those operations until the merge, and was not tried. `updatesOfATargetWithoutFilesSurviveTheMerge` is expected to fail.

**Cost.** The partition is unavailable until the source is reopened or its nodes are expelled. One new command in format 3.

**Test.** In `InterruptedRecoveryTest`: `reopenedSourceKeepsAPartitionThatItsTargetActivatedWithoutFiles`,
`hiddenPartitionIsServedOnceItsSourceIsExpelled` and the cases `REOPENED_SOURCE_AND_*_WITHOUT_FILES`.
