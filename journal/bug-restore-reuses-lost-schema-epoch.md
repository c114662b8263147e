# A restore reused an epoch that the map had lost

**Found by** an independent tester (a model), by reading.

**Symptom.** A restore was running in a recovered map, and another index had one of its aliases. That index lost a field that its shards had.

**Cause.** Opening a restore advances the epoch of each index with one of its aliases. The recovery, or the new controller, opened it before the map had adopted that index's newer schema, so one epoch named two schemas.

**Fix.** The recovery decides on restores after it has repaired the other indices, and the controller runs no restore until a recovery of the map has finished.

**Cost.** An incomplete restore continues only after the recovery.

**Test.** `RecoveryOverlapScenarioTest.restoreDoesNotReuseAnEpochThatTheMapHasLost`.
