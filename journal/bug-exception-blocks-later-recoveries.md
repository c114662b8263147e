# An exception blocked a node's later recoveries

**Found by** a developer (a model), by injecting exceptions in the simulation.

**How it showed.** After an exception in the first step of `kavra recover`, the next recovery on that node got 409.
After one in the retry of a step, the recovery never ended.

**Cause.** `RecoveryAdmin` set its flag, and surveyed the nodes outside the future that clears it. `GroupRecovery` discarded the future of its retry callback.

**Fix.** The survey runs inside that future, and the callback's failure fails the step.

**Cost.** None.

**Test.** `ControllerExceptionScenarioTest`, operation `RECOVER`. Restores and snapshot deletions passed that test unchanged.
