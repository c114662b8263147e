# Without a controller, `_delete_by_query` stopped halfway

**Found by.** An independent tester (a model).

**Symptom.** The job waited at its first checkpoint although its shard served. Release 0.3.0 completed it.

**Cause.** The job sent its registration without knowing of a controller, and may not continue without it afterwards.

**Fix.** `JobRegistration` sends it only after `confirmLatestMap` has succeeded, and tries again each second while the job runs on.

**Cost.** If the controller is lost between the confirmation and the reply, the job waits like any task.

**Test.** `JobLifetimeScenarioTest`: `longJobEndsWithoutAController` and `jobBecomesATaskOnceTheControllerReturns`.
