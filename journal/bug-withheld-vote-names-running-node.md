# A withheld vote blamed a running node for not answering

**Found in** the project's own records.

**Symptom.** Health and the log said "withholds its vote until [node] answer; if they are lost, run kavra recover", although that node was running. An operator could start a recovery, and lose writes, where the disk only needed repair.

**Cause.** [An unreadable log](bug-unreadable-log-counts-as-empty.md) answers 503, which counted as silence.

**Fix.** `HealthView` names the reachable ones among those voters separately, says that they cannot open their replicas, and points to their logs.

**Test.** `RollbackScenarioTest.healthTellsARunningVoterWithAnUnreadableLogFromASilentOne`.
