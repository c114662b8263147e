# A live reindex of large documents never ended

**Found by.** The project's own records.

**Symptom.** With 25 updates of 100 KB documents a second and 17 ms for each message, the task still followed after 120 s.

**Cause.** One request of at most 96 KB was in flight, so each document took a round of the log.

**Fix.** `JobWriter.writeAll` sends such requests together, up to 2 MB. The same case then ended after 17 s on three processes, in one run.

**Cost.** More ordinary writes are in flight while a task follows.

**Test.** `LiveReindexScenarioTest.largeDocumentsThatKeepChangingAreCopiedOverASlowNetwork`.
