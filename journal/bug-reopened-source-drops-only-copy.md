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

**Left open by that fix.** The survivor replayed its writes without the imported documents. A partial update of such a document was lost, and a `create` or
an upsert replaced it. If the source was readable, it reclaimed the partition, and every write that the target had acknowledged for it was lost.

**Failed attempt.** The survivor kept the partition's operations and tombstone expiries in its checkpointed metadata, undid them at `HidePartition`, and
applied them again at the activation, with `_seq_no`s and `if_seq_no` conditions shifted by one offset. That passed the test above, and a test of refused
creates and conditional updates across restarts. It was not merged:

- A sealed partition passes writes for ids that it lacks to a later generation on the same shard, so a refused `create` still replaced a document. Removing
  those ids there after the second replay did not help. The probable cause is that the duplicate check has already removed them from the reopened source.
- The operations are on the heap, so they were limited to 16 MiB, past which the loss remains. In a test of that limit, the recovery exhausted the
  simulation's 64 MiB file system. Whether the larger checkpoints caused that was not determined.
- By reading: write budgets count other work without the documents, and the second replay has the newest mapping, so a write can be skipped or applied twice.

**Cost.** The partition is unavailable until the source is reopened or its nodes are expelled. One new command in format 3.

**Test.** In `InterruptedRecoveryTest`: `reopenedSourceKeepsAPartitionThatItsTargetActivatedWithoutFiles`,
`hiddenPartitionIsServedOnceItsSourceIsExpelled` and the cases `REOPENED_SOURCE_AND_*_WITHOUT_FILES`.

## The exact fix, since feature version 4

The survivor is not forced while its log activates an import without files whose source may have them. If the source is unreadable, the target is abandoned
beside it, with its checkpoint and log. Otherwise the source repeats the export, and the log is replayed once, by the ordinary rules. Expelling the source's
nodes accepts the loss.

The original files no longer exist, because the source has changed since. But a fenced source holds exactly the state at the activation.

| Option | Verdict |
|---|---|
| Replay without files, and swap in the source's files at the activation | Rejected on paper. It needs a new log rule, and a peer that copies a checkpoint from before the swap would differ. |
| Send the documents, not files | Rejected on paper. A whole partition passes through the write buffer within one entry, and is analysed under another mapping. |
| Export the current documents under the original export's id and `_seq_no` counter | Chosen. The logged changes overwrite each document that differs, and end in its final state. No entry, file or rule changes. The counter is the first number of the first logged batch. |

I had assumed that the engine needs no change. The simulation agreed, but the real engine threw `IndexOutOfBoundsException` when the source had gained a
field during the move: an early batch compared its document with the later one, whose field the target had not mapped yet. Such a document is now replaced
without the comparison. A column that the source has widened to `double` since is narrowed again when it is attached, or the target would widen it twice.

**Cost.** The target's other partitions are unavailable while the source is. The steps with `HidePartition` remain for a cluster that is not finalized, and
for partitions that release 0.3.0 has hidden.

**Test.** `InterruptedRecoveryTest.updatesOfATargetWithoutFilesSurviveTheMerge`, `TargetWithoutFilesRecoveryTest`, which includes the sealed partition that
defeated the failed attempt, and `ReplayedImportTest` on the real engine.

## Three cases that the repeated export missed

**The map showed the move as ended.** An independent tester (a model) found this on six real processes. A follower of the source was killed during the copy,
the move ended, and all 1,500 documents were updated. Only that follower and a target replica without the moved files survived. The recovery lost 760 updates,
twice, against 389 with the files intact, which no survivor had received. The map names no source for an ended move, so nothing was asked for the export, and
the source's older but complete copy won. Now every other lost shard of the index is asked, and the one that is still in the move answers. An unreadable
shard does not keep the target closed here, since it has most likely dropped the partition.

**Two lost shards each lacked the other's files.** They were suspended in id order, and the first got no files, because a restarted replica applies nothing
without a leader. The simulation lost 6 or 7 of 20 updates in each of four orders of moves. No true cycle exists: an export precedes its import, so the earliest
export is before every missing import in its source's log. An import that an activation follows is committed, so each survivor now applies its log up to its first
missing import. Copying and applying then alternate while the number of missing imports falls. Forcing one shard first was rejected, since a forced
survivor applies an import without files instead of waiting.

**The budget of a replayed entry.** If a mapping gains its first object with `dynamic: false` and a field during the move, the later export says that
documents may have unmapped values. Replaying that mapping change then marks every document as having late fields, which the original did not. Each update in place
reads its source, and once an entry has read its budget (up to 16 MB, or an eighth of that for documents over 16 KB), its other updates are deferred, and so lost. The
`Import` entry now carries the original `UnindexedFieldState`, which override those of any later export. Rewinding them on the source was rejected, because an export is not logged there. Replaying without a budget was rejected: it would apply deferred writes twice.

**Test.** `TargetWithoutFilesRecoveryTest.laggingSourceSuppliesTheFilesOfAMoveThatHasEnded` and `shardsThatLackEachOthersFilesSupplyThem`.
`ReplayedImportTest.updatesWithinTheBudgetAreReplayedAfterANewUnmappedObject` failed before.
