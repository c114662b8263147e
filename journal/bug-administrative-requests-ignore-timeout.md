# Administrative requests ignore `timeout` (open)

**Found by** a developer (a model), while checking that every request is answered by its `timeout`.

**How it shows.** Requests for indices, aliases, repositories and snapshots accept `timeout`, but wait up
to 30 s for the controller, or until their snapshot job ends. Health checks it only between polls, so it can take 10 s without a controller.

**Cause.** Their routes list the parameter, and no code reads it.

**Failed attempt.** `Exchange` answered 500 `write_outcome_unknown` at the timeout, while the change continued. An independent tester (a model)
found two worse bugs in that, so it was undone:

- A `remove_index` timed out on a node that was cut off. The client created the index again, and the delayed request deleted it.
- One sequential client with `timeout=100ms` accumulated changes of 2.5 MB until a 512 MB node ran out of memory. Keeping the bodies reserved
  did not prevent that.

A fix must also stop `ControllerClient` from sending further attempts.

**Kept.** An administrative request reserves its parsed size, not only its body.

**Test.** `ExchangeTest.stalledChangeIsAnsweredAtItsTimeout` is expected to fail. `waitingChangeReservesItsParsedSize` covers the reservation.
