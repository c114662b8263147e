# Administrative requests ignored `timeout`

**Found by** a developer (a model), while checking that every request is answered by its `timeout`.

**How it showed.** Requests for indices, aliases, repositories and snapshots accepted `timeout`, but waited up
to 30 s for the controller, or until their snapshot job ended.

**Cause.** Their routes listed the parameter, and no code read it.

**Fix.** `Exchange` answers a route that has `withEnforcedTimeout` when its `timeout` passes.
A change gets 500 `write_outcome_unknown` and continues. A read gets 503.

**Failed attempt.** At first the answer released the request's memory. An independent tester (a model) ended a 512 MB node with 80 sequential
changes of 2.5 MB and `timeout=100ms`. The memory now stays reserved until the change ends.

**0 and -1** mean no timeout. OpenSearch's source starts the acknowledgement timer at the commit of a
change, so there these values still wait for the commit. Its YAML tests (3.1.0) pass `timeout` only to
`_cluster/health`, which reads the parameter itself.

**Cost.** A program whose `timeout` is shorter than its change now gets 500 instead of a late 200, and a
malformed value gets 400.

**Test.** `ExchangeTest`.
