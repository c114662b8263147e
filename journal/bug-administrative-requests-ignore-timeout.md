# Administrative requests ignored `timeout`

**Found by** a developer (a model), while checking that every request is answered by its `timeout`.

**How it showed.** Requests for indices, aliases, repositories and snapshots accepted `timeout`, but waited up to 30 s for the controller.
Health checked it only between polls, so it took 10 s without a controller.

**Cause.** Their routes listed the parameter, and no code read it.

**Failed attempt.** `Exchange` answered at the timeout, while the change continued. An independent tester (a model) found two worse bugs in that:

- A `remove_index` timed out on a node that was cut off. The client created the index again, and the delayed request deleted it.
- One sequential client with `timeout=100ms` accumulated changes of 2.5 MB until a 512 MB node ran out of memory.

**Fix.**

- `ClusterAdmin.withTimeout` ends the operation itself. No attempt starts after the deadline, and each carries the remaining time, after
  which the controller does not plan it.
- A paused controller can still receive an attempt late. A change of mappings, settings or aliases therefore carries the index ids of its
  sender's map, read before the deadline, and may change no other index. A sender that is only behind fetches the map and repeats it.
- The controller takes no request with a timeout while it holds two expired ones.
- `TimeoutEnforcer` answers for steps that cannot be cancelled, such as a read of a repository. It refuses requests with a timeout while
  such steps hold 4 MB of bodies.
- Health answers at its timeout with a report of the last second, or with 503.

**Cost.** A `timeout` that is shorter than the operation gives 503 instead of a late answer, and a malformed one gets 400. A status takes up to
4 s just after a node pauses, so health with a shorter timeout then gets 503. `wait_for_completion` still waits until the job ends.

**Test.** `ExchangeTest.stalledChangeIsAnsweredAtItsTimeout` and the three tests after it, and `RequestDeadlineScenarioTest`.
