# SIGTERM of the controller failed changes that were sent to other nodes

**Found by.** An independent tester (a model).

**How it showed.** Alias changes got 503 during a rolling restart.

**Cause.** Changes of aliases, mappings, settings, drains, moves and repositories were not idempotent, so a node did
not repeat one that the controller might have received.

**Fix.** They are now [applied once for each id](bug-create-retry-revives-deleted-index.md). A node repeats any
request after a lost connection, or after the controller's answer `Interrupted`.

**Cost.** Without a majority of the metadata group, such a request can take 25 s to get its 503.

**Test.** `ControllerRequestScenarioTest.changesSucceedWhileTheControllerStops`.
