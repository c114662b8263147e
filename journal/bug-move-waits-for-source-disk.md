# A move waits with green health if no voter can export its partition

Found by the project's own records, as the remainder of [a leader without disk space](bug-full-leader-cannot-export.md).
In the simulation, the move is still pending after three minutes, and health is green. It completes once space is freed.

## Cause

An export is written to the source's disk before the target copies it. `ExportBatcher` passes the leadership on after
repeated failures, but the retries have no limit, and health ignores them.

## Fix

Open; none was attempted. Health could report a failing export. To complete the move, the source would have to export a
partition in parts.

## Test

`FullSourceScenarioTest.moveEndsOrHealthReportsIt` is expected to fail. `moveCompletesOnceTheVotersHaveSpace` is the control.
