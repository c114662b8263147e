# A reopened source drops the only copy of a moved partition

**Found by** a developer (a model), by reading the code. Only the simulation has shown it.

**How it showed.** A move's target activated the partition, and lost its majority before the source dropped it. Its survivor had the log
entries but not the imported files. Every log of the source was unreadable, so `kavra recover` abandoned that shard. When those logs were readable
again, a second recovery reopened it. The index then had 13 of 20 documents.

**Cause.** The survivor applies the activation without the files, and `MapRepair.hasCompleted` gives it the partition. The reopened source is still
fenced. It asks the target, gets `ACTIVATED`, and drops its copy. `IndexSurvey.listImportsToAbort` covers only imports that were not activated.

**State.** Open, and no fix was tried. The target may accept writes to the partition between the two recoveries, so the source cannot just reclaim it.
A fix must merge the two copies, or keep the partition unavailable while the source is abandoned.

**Test.** `InterruptedRecoveryTest.reopenedSourceKeepsAPartitionThatItsTargetActivatedWithoutFiles` is expected to fail.
