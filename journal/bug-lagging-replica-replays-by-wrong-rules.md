# A replica that skipped 0.2.0 replayed entries by the wrong rules

**Found by** an independent tester (a model).

**How it showed.** A node was down from 0.1.0 until this release. It then had none of 50 acknowledged updates, with green health.

**Cause.** Release 0.2.0 replayed entries of version 1 by its own rules, from its checkpoint on, and the log does not say where that was.
The replica took entries of 0.2.0 that it had just received as [evidence of a replay](bug-upgrade-chain-changes-outcomes.md).

**Failed attempt.** Comparing the committed entries with those of the log at each open. It failed under `ratis`, with a partial commit
index, and for a replica that 0.2.0 had caught up in part. Each was reproduced on real processes.

**Fix.** Before its log first opens under this release, a replica reads the log's files and durably stores a `ReplayLimit`. At an entry
outside the limit it copies a peer's checkpoint, which replaces all of its state.

| The log that an earlier release left | Entries of version 1 | Entries of version 2 |
|---|---|---|
| None: a [new replica](bug-new-replica-replays-by-wrong-rules.md) | None | None |
| No command of version 2 | By the rules of 0.1.0 | None |
| Both versions | As 0.2.0 replayed them, if a command of version 2 is committed | Up to the last one of that log |
| Only version 2 | Its checkpoint covers them. | All |

In the third row, the replica applies no command until it has seen a committed one of a later version, or everything up to a read index.
In the second and third, installing a peer's checkpoint first stores the limit of the first.

**Why it is sound.**

- The limit is computed from files that no peer has changed, so the log implementation, the commit index and restarts cannot affect it.
- An entry of version 2 is applied only to the state that 0.2.0 computes from the same files.
- Any other replica discards its state at the first such entry. It answers no read before, since it has not reached its read index.
- Only 0.2.0 wrote version 2, so some log held the last committed entry of that version. That replica can supply the checkpoint.
  If it is lost first, a survivor that followed 0.2.0 [continues](bug-upgrade-majority-waits-for-one-node.md). Others need `kavra recover`.

**Limits.** Replicas that already differed under 0.2.0 and hold all of its entries still differ. Nothing records which of them answered.
`ReplayLimitTest.replicasThatDivergedUnderRelease2Converge` is expected to fail.

**Cost.** Each log is read twice at the first start. A replica that is new or behind at the upgrade may copy a checkpoint instead of entries.

**Test.** `ReplayLimitTest`, `GroupReplicaTest.postponesTheReplayUntilTheReadIndexIsCommitted`.
