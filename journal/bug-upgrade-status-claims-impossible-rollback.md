# The upgrade status offered a rollback to 0.1.0

**Found by** an independent tester (a model).

**Symptom.** After an upgrade from 0.1.0, `rollback_possible` was true, and 0.1.0 then exited on the data directory. Nothing was lost.

**Cause.** The flag says only that no finalization has started, and named no release.

**Fix.** `GET /_kavra/upgrade` has `min_release`, the oldest release that a rollback can reach. It is 0.3.0 in this case. The flag stays true, because no node records the release that it came from, so the tester's script, which reads only the flag, still fails.

**Test.** `RollingUpgradeIT` checks `min_release` during a roll.
