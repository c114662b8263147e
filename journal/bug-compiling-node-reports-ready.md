# A restarted node reported ready while it was compiling

Found in the project's own records.

## Symptom

One of nine restarts in a roll at 40% of the peak gave 211 searches a 429.

## Cause

A warm-up ends with an idle compiler or after 45 s. The node raised its share of the traffic and reported ready in both cases. That this caused those refusals is inferred.

## Fix

`NodeHealth` starts the ramp only once the compiler is idle. After a warm-up that has reached its limit, `NodeWarmUp` waits up to 30 s for that.

## Cost

Such a restart takes 4 to 30 s longer. A cluster whose nodes serve under 1,000 searches a second does not wait.

## Open

After a bulk load or a crash, all nodes are cold. Staying unready would then refuse every search, and the compiler needs about 30 s of CPU and the real traffic, so they report ready and refuse the excess.
`OverloadLimitsTest.coldProcessServesSixtyPercentOfItsPeak` is expected to fail. The JVM's cache of compiled profiles is untried.

## Test

`SlowNodeScenarioTest.nodeWhoseCodeIsStillBeingCompiledDoesNotReportReady`.
