# The evidence behind each deletion

An empty, partial, stale or unreadable answer must never count as "unused" or "no filter". This table comes from reading the code. Only the rows with a linked bug were also reproduced.

| Deleted | By | Evidence | Without it |
|---|---|---|---|
| Unused blobs | `BlobCollector` | Two equal listings of the snapshots, and each one's content | A damaged content keeps all older blobs, and a missing one keeps all. [A response without a result](bug-s3-empty-listing-deletes-other-snapshots.md) and a missing directory are errors. [A copied repository](bug-copied-repository-loses-blobs.md) is refused. |
| An unfinished snapshot | `PendingSnapshot.isAbandoned` | No job in a map that was confirmed after the listing, or a day without a write by another cluster | Kept. A finished snapshot is never aborted. |
| A finished snapshot | `SnapshotCatalog.deleteSnapshots` | The request's names | |
| A replica that left its shard | `ReplicaReconciler` | A confirmed map, with a reachable voter | [Kept closed, or quarantined](bug-returning-node-deletes-last-copy.md). So is one that [differed](bug-drain-of-wrong-copy-spreads-it.md), or whose markers are unreadable. |
| The replica of a removed shard | `ReplicaReconciler` | A confirmed map without the shard | Kept. A node that a recovery went on without quarantines everything. |
| The metadata replicas | `RecoveryRun.foundMetadataGroup` | The operator's code for a plan without an intact replica, and the planned map version on each node | The recovery fails. |
| A former member | `DataDirectory.deleteQuarantine` | The map lacks the superseded node, and each of its shards has a reachable voter | Kept, as is one that was expelled, differed or cannot be listed. |
| An emptied shard | `Rebalancer` | It owns no partition and is in no move | Kept [while a recovered map may lack moves](bug-interrupted-recovery-deletes-shard.md). |
| A lost shard | `MapRepair.removeOrAbandonShard` | No intact copy, no partition and no move | Abandoned, with its files. |
| A generation | `GenerationCoordinator` | Each shard confirms the retirement of its partitions through its log | Waits, also for copies that differ. |
| An index, by request | `SchemaCoordinator` | The controller's map. Every live shard has logged the deletion. | Waits. |
| An unopened index | `SchemaCoordinator.planAbandonment`, `SnapshotPlanner.planFailure` | It has never opened, and the map has recorded any recovery | Kept. |
| The source of a live reindex | `SchemaCoordinator` | The destination has logged the swap | [Reverted, or kept read-only](bug-recorded-swap-deletes-source.md). |
| Documents, by query | `QueryJob` | The hits of the query and the alias's filter | [No selected name is an error](bug-exclusion-drops-alias-filter.md). |
| Duplicate ids | `DuplicateRemoval` | A later generation has found the id through its log | The shard stays closed while that generation is unreadable. |
| Older checkpoints | `CheckpointStore` | A newer one with a durable name | A failed listing fails the start of the replica. |
| A downloaded partition | `ImportStore` | Damage, or a refusal of its size, before the import is logged | [A read error at a start deletes nothing](bug-read-error-drops-imported-partition.md). |

Working directories, partial downloads and the trash hold no acknowledged data.
