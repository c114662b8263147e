# A live reindex deleted its source while a voter of the destination lacked the copies

**Found by** an independent tester (a model).

**Symptom.** A voter was down during a live reindex that deleted its source, and the destination's other voters were then lost. The recovery continued from the voter's empty copy. No client had written since it stopped, and every document was gone.

**Cause.** The copies are writes that no client can send again, and the swap deleted their source once a majority had them.

**Fix.** Before it records the swap, the controller asks every serving replica of the destination where its log ends (`SourceRetention`). If one is unreachable, or still behind after 2 s, the swap renames the source to `replaced-by-task-ID` with a write block. The map records that (`AddRetainedSource`, feature version 5), and patterns skip the index. The controller deletes it once all replicas have caught up. A recovery drops the record, so the index stays, and its plan names it.

| Rejected option | Why |
|---|---|
| The swap waits for every voter | A task could not end while one of three nodes is down. |
| Each node keeps its own replica of the source | With several shards, the survivor seldom holds the matching part, and no tool reads a quarantined replica. |
| Deciding when the swap is published | A new controller could retain a source whose shards its predecessor had marked as deleted. |
| The recovery copies the documents back itself | Not built. It must skip the healthy shards, whose later deletions it would undo, and `_reindex` cannot select partitions. |

**Limits.** After such a recovery the alias lacks the documents until the operator copies them with `_reindex`. Before the finalization nothing records the index, so patterns match it and the operator deletes it. A controller of 0.4.0 deletes the source at once.

A tester (a model) showed that `_reindex` then dropped the fields in `_source.excludes`. It now [copies them, or is refused](bug-reindex-drops-hidden-fields.md).

**Cost.** The source's disk space stays in use while a replica is behind. The fence lasts one more round trip, or up to 2 s more.

**Tests.** `RetainedSourceScenarioTest`. The swaps of `RecoveryOverlapScenarioTest` run with a deleted and with a retained source.
