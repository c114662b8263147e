# A live reindex swapped in the values of a minority

**Found by** the project's own records, and confirmed in the simulation.

**Symptom.** A live reindex read a wrong copy. A comparison then ended as `minority_differs`, and that copy was replaced. The task swapped in the wrong value and deleted the source.

**Cause.** `DivergenceGuard` knew only the load reports, which show `no_majority` alone.

**Fix.** While a live reindex runs, the controller asks the leader of each source shard for its last comparison once a second. It cancels the task on a `minority_differs` that ended after the task's start, or at most 10 s before it. No message or format changes.

| Rejected option | Why |
|---|---|
| The task checks the result itself | A throttled task can pause until the next comparison has replaced the result, after 30 s. |
| Cancel when a source replica is unusable | A damaged log or a full disk would cancel the task too. |

**Cost.** One request a second for each source shard. A task that read only correct copies is cancelled too.

**Tests.** `DisputedReplicaScenarioTest.liveReindexDoesNotSwapInTheValuesOfAMinority` and `liveReindexSucceedsOnceAMinorityIsReplaced`. A difference that no comparison has found has [its own fix](bug-live-reindex-skips-comparison.md).
