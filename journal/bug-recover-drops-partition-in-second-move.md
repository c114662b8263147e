# A recovery drops the newest copy of a moving partition

- **Found by:** an independent tester (a model).
- **Symptom:** A partition moved twice while a voter was down, and the other voters were lost during the second move. The recovery kept 399 of 600 documents, although the survivor had them all. The [recovery that counted no document](recovery-symptoms.md) may have had this cause.
- **Cause:** `MapRepair` left a listed move to its source and target. The survivor's log of the source ended before it received the partition, so it got an empty one, and the shard with the copy dropped that. A source with an older copy won in the same way.
- **Fix:** If the source of a move is lost, the suspended copy with the highest `_seq_no` becomes the owner, as without a move. It continues the move only if the target may be reopened.
- **A target with a majority:** The first fix ignored its unfinished import, which the resumed source then aborted. `MapRepair.findNewestImports` now finds the shards that would win if they were suspended. The recovery suspends them before it resumes any shard, and its next plan treats them as lost.
- **Rejected:** Activating the import through the target's log. It would serve before its revived ids were removed, which needs a suspended shard.
- **Cost:** Such a target refuses requests during the recovery, and continues with one copy until the planner has added the others.
- **Test:** `NewestCopyRecoveryTest`, with random moves and log ends. 8 of 24 seeds failed with every shard lost, and 7 of 24 with only some.
