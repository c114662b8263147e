# The recovery's plan does not count reindexed documents as writes

- **Found by:** an independent tester (a model).
- **Symptom:** A voter was down during a live reindex that deleted its source, and the destination's other voters were then lost. The recovery continued from the voter's empty copy. The manual said to send the writes since then again, and no client had sent any.
- **Cause:** The copies of a task are writes that the survivor never received. It deleted its replica of the source, as the request had ordered.
- **Fix:** Only the texts changed: the plan and the manual name reindexed documents, and the snapshot that restores them.
- **Not built:** Keeping a deleted index's replica until the node's other replicas have caught up. The map forgets which index replaced it, so every deletion would wait, also one that frees the disk for that catching up. With several shards, the survivor seldom holds the matching part of the source.
- **Test:** None; no behaviour changed.
