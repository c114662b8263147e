# A recovery drops the newest copy of a moving partition

- **Found by:** an independent tester (a model).
- **Symptom:** A partition moved twice while a voter was down, and the other voters were lost during the second move. The recovery kept 399 of 600 documents, although the survivor had them all. The [recovery that counted no document](recovery-symptoms.md) may have had this cause.
- **Cause:** `MapRepair` left a listed move to its source and target. The survivor's log of the source ended before it received the partition, so it got an empty one, and the shard with the copy dropped that. A source with an older copy won in the same way.
- **Fix:** If the source of a move is lost, the suspended copy with the highest `_seq_no` becomes the owner, as without a move. It continues the move only if the target may be reopened.
- **Limit:** An unfinished import on a shard that has kept its majority is not a candidate.
- **Test:** `NewestCopyRecoveryTest`, with random moves and log ends. 8 of its 24 seeds failed.
