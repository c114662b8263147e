# An unexpected exception left a request to the controller unanswered

**Found by** a test that a model wrote. It makes each step of the control plane throw once, during a creation, deletion, rollover, move, drain,
snapshot, search, get, status request and change of a mapping, settings or aliases.

**How it showed.** The request never ended. No known input causes such an exception.

**Cause.** `ControllerClient` and the polls of a snapshot job completed their results only in callbacks, whose own exceptions went nowhere. From reading, the same held for
`ShardClient`, leader probes and map refreshes. There it would have blocked a controller step or every later refresh until a restart.

**Fix.** An exception in any of their steps fails the operation, and the controller repeats its own. A repeated attempt also no longer
extends a request past 30 s.

**Cost.** None measured.

**Test.** `ControllerExceptionScenarioTest`.
