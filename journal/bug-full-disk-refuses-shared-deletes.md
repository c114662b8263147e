# On nearly full disks, deletes got 503 while other clients kept indexing

**Found by.** An independent tester (a model).

**Symptom.** With 50 MiB free and three clients whose new documents were refused, about half of 500 deletes got 503, and `_delete_by_query` failed.

**Cause.** A log entry needs the disk reserve unless it has only deletes. Coordinators and leaders pack the writes of all clients together.

**Fix.** After such a refusal, the leader appends the batches that have only deletes again, and a coordinator sends the deletes of a mixed batch again by themselves. That costs one more round trip, on a full disk only.

**Test.** `DiskSpaceScenarioTest.deletesSucceedBesideConcurrentWritesThatAreRefused`.
