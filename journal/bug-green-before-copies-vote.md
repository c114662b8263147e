# Health was green before an index's copies voted

**Found by** an independent tester (a model).

**How it showed.** For about 3 s after an upgrade from 0.2.0, health was green while shards with five copies had three voters. Killing two nodes then gave 503.

**Cause.** `StatusBuilder` counted serving copies, whether or not they voted.

**Fix.** A shard with fewer voters than its index asks for is yellow.

**Test.** `MissingCopyHealthScenarioTest.copyThatDoesNotVoteYetIsYellow`.

**Cost.** Health is yellow for a few more seconds after an upgrade or a higher `max_voters`.
