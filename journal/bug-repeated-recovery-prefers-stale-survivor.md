# A repeated recovery lost the writes of the voters that the first had omitted

**Found by** an independent tester (a model). It was a regression of [the fix that made a recovery repeatable](bug-interrupted-recovery-not-repeatable.md).

**How it showed.** Two voters had read errors, and their restart interrupted a recovery. The errors ended, and the two acknowledged 60 writes. The
repeated recovery continued from the first survivor, and lost all 60.

**Cause.** Only a flag in memory kept the omitted replicas from forming their old majority beside the forced survivor.

**Failed attempt.** Preferring the first survivor ended a hang, but chose between two logs that could both have acknowledged writes.

**Fix.** Before a survivor is forced, each excluded replica is recorded in its node's membership file. It stays closed until it is deleted, or until
its shard is abandoned and the survivor expelled.

**Second attempt.** At first an abandonment alone removed the record. A third tester made the survivor unreadable for a time, after which both sides
led again, and 14 to 25 writes were lost.

**Cost.** One more field in a format-3 file. Once it is written, the end of the read errors no longer avoids the loss that the plan announced.

**Test.** `InterruptedRecoveryTest.omittedVotersAcknowledgeNoWriteThatARepeatedRecoveryLoses` and the other `omittedVoters*` tests.
