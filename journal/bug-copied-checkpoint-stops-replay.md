# A copied checkpoint could stop every replica of its node

**Found by.** The project's own records, as a lead.

**Symptom.** A new replica, or a search replica that had paused for its memory, installed a peer's checkpoint with columns of up to 90% of the usable heap. Above 75%, each replica of the node stops at the next entry that adds a document, also at a restart.

**Cause.** A peer's checkpoint had the limit of the replica's own, which must open whenever it can.

**Fix.** A copy that makes the columns grow must leave them halfway between the size at which a search replica pauses and that 75%: 114 MB on a 256 MB heap. The old and the new state together may still take 90%. A replica that needs more is not added, health stays yellow, and the node's log names the heap size.

**Test.** `EngineMemoryTest.copyOfACheckpointLeavesRoomToReplayTheLog`.
