# An index that was created as a node failed stayed unusable

**Found by.** An independent tester (a model).

**How it showed.** A node failed for good just before an index with two copies was planned on it. Long after
`cluster.repair_delay`, writes and new creations of that name still got 503.

**Cause.** An index opens only when every shard is active, and a voter change needs the majority that the shard never
had.

**Fix.** The controller abandons a creation once a shard has no majority without lost nodes. It removes the index and
marks the request as failed, so the name is free. Until the index has a generation no other shard has seen the change,
so no schema epoch is reused.

**Cost.** The name stays unusable until the node counts as lost.

**Test.** Two cases of `ControllerRequestScenarioTest`.
