# An automatic cancellation is reported as a user's request

**Found by** the project's own records.

**Symptom.** A live reindex that `DivergenceGuard` cancels reports `canceled: "by user request"`. Only the controller's log names the cause.

**Cause.** `JobState` has a flag and no reason, and `JobRenderer` prints one text for that flag.

**Open.** No fix was tried. A stored reason changes the cluster map's format, and needs feature version 5.

**Test.** `DisputedReplicaScenarioTest.liveReindexOfADisputedSourceReportsWhyItWasCancelled` is expected to fail.
