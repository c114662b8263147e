# A live reindex or a retirement deleted a disputed copy

**Found by** an independent tester (a model) for the live reindex, and the project's own records for the retirement.

| Case, during `no_majority` | Cause | Fix |
|---|---|---|
| A live reindex copied the wrong replica, and deleted the source with the correct one. | It reads any replica, and the cutover compares only counts. | `DivergenceGuard` refuses its registration and its swap with 409, and with 503 while the controller has no report of a shard. It cancels a running one, which may have read the wrong copy even if that is drained before the swap. |
| A sealed generation was retired, although only one replica had lost its documents. | One replica's report starts a retirement, and the leader's result ends it. | A generation on a disputed shard is not retired. |

**Not covered.** A difference that no comparison has found yet has [its own fix](bug-live-reindex-skips-comparison.md). `minority_differs` has [its own fix](bug-live-reindex-copies-minority.md). `_reindex` and `_delete_by_query` read like searches, and keep their source's copies.

**Cost.** The operator drains the wrong copy before a live reindex.

**Tests.** `DisputedReplicaScenarioTest.liveReindexDoesNotReplaceADisputedSource` and `generationThatOnlyOneCopyLacksIsNotRetired`.
