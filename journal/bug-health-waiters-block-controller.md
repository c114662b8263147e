# Waiting health requests made index creation get 429

**Found by.** An independent tester (a model).

**How it showed.** With 3,000 requests waiting in `wait_for_nodes`, the controller refused changes.

**Cause.** Each waiter polled the controller, where status requests counted against the limit of changes.

**Fix.** The two kinds are counted separately. After its first poll, a waiter shares its node's recent status.

**Cost.** A waiter can answer 100 ms later.

**Test.** `ControllerRequestScenarioTest.pendingStatusRequestsDoNotRefuseAChange`.
