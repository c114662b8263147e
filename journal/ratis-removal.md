# Removing Ratis

Ratis was the [second back end](replication-library.md). It took twice the CPU, had eleven bug files of its own, and made the planner
and `kavra recover` carry three special cases: a limit on replicas, no search replicas, and no forced voters. Its directories are released data.

## When to convert

| Option | Result |
|---|---|
| At the start of the node, for all groups | Rejected. Ratis does not store the term before its first entry, and after a checkpoint copy only that checkpoint has it. A damaged log would also need a second path to the replacement of its replica. |
| A separate command | Rejected for the same reason, and it is one more step to forget. |
| When a log opens (`MigratingLogFactory`) | Chosen. The checkpoint is known, and damage is the usual `CorruptLogException`. `ReplayLimit` and a checkpoint restore read the log before that, so they read the Ratis files. |

The built-in segments are written beside the Ratis files, and the vote file last. Without it the Ratis files are the log, and the
conversion starts again. With it they are garbage. The reader needs eight Protocol Buffers fields, so the library is gone.

- A joint configuration becomes the union of its sets. Voters change by one node, so the union is the larger set, and the two entries read as one single-node change.
- A joiner that had not caught up gets a vote that is not admitted. Release 0.3.0 discarded its log.
- The first entry of a purged log becomes the base position. The checkpoint covers it.

## Limits

The two protocols cannot talk, so the whole cluster restarts. `replication.log=ratis` is refused with that step, because a node that
accepted it during a roll would convert its logs and be cut off. There is no rollback. An old release with `ratis` refuses the directory.
Release 0.3.0 with `builtin` does not, and cannot read a log that is still unconverted.

## Tests

- `CrashedLogIT` replays directories that 0.1.0, 0.2.0 and 0.3.0 left with Ratis when killed, and compares every recorded answer.
- `RatisUpgradeIT` (long) kills three old nodes during writes, with purged logs and one node behind.
- `RatisDirectoryTest` fails the conversion at each fsync, with and without a power loss, and covers torn tails, gaps and damage.
