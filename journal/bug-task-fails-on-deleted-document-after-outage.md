# A task failed on a document that was deleted during an outage

**Found by.** An independent tester (a model).

**Symptom.** With `conflicts=proceed`, the task ended half done with `write_outcome_unknown`.

**Cause.** Any refusal of a repeated write but a version conflict counted as unknown. A missing document follows the shard's check for a receipt too.

**Fix.** `JobWriter.isConflict` covers both. The simulation's engine now reports a missing document for a conditional script, as the real one does.

**Cost.** None.

**Test.** `JobLifetimeScenarioTest.documentThatIsDeletedDuringAnOutageIsAConflict`.
