# An automatic cancellation was reported as a user's request

**Found by** the project's own records.

**Symptom.** A live reindex that `DivergenceGuard` cancelled reported `canceled: "by user request"`. Only the controller's log named the cause.

**Cause.** `JobState` had a flag and no reason, and `JobRenderer` printed one text for that flag.

**Fix.** From feature version 5 on, the job's state stores a `CancellationCause`, which `canceled` shows. A recovery had the same fault, and has its own cause.

**Tests.** `DisputedReplicaScenarioTest.liveReindexOfADisputedSourceReportsWhyItWasCancelled`, and `JobRendererTest`.
