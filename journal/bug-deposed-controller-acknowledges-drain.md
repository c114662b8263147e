# A deposed controller acknowledged the cancellation of a drain

**Found by.** An independent tester (a model).

**How it showed.** The controller paused, its successor acknowledged a drain, and the cancellation reached the former
controller as it resumed. It got 200, and the drain continued.

**Cause.** Drains, moves, rollovers, joins and status requests passed no read barrier. In the old map there was
nothing to cancel, and an empty change needs no log entry.

**Fix.** The controller passes the barrier and checks its leadership before every request.

**Cost.** One read barrier for each of those requests, health included.

**Test.** `ControllerRequestScenarioTest.deposedControllerDoesNotAcknowledgeTheCancellationOfADrain`.
