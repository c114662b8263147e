# Tests of stored formats and upgrades

As of release 0.6.0. [The manual](../../docs/README.md) has the summary.

## Tests

| Test | Shows |
|---|---|
| `GoldenFormatTest` | Every variant of each message, entry and stored value keeps its bytes and meaning. Analyzers keep their tokens, searches their statistics keys, and log files, session tables, frames and engine files their bytes. Postings and segment metadata hold random seeds, so only their versions and lengths are compared, and only the version of the term dictionary. |
| `UpgradeScenarioTest` | Finalization survives a crash or a cut at each step, during a move. |
| `RollingUpgradeIT` | Processes roll forward, back and forward under a checked workload, with equal answers at each step. |
| `FullStopUpgradeIT` | A node exits beside a running older cluster. Killed clusters of `-Dolder.release`, and of an unfinalized 0.5.0, open whole and reach version 5, also with a member down. |
| `CrashedLogIT`, `RatisUpgradeIT` | Killed nodes of each release open whole, with either log. `CrashedLogIT` and `StoredFormatIT` repeat their answers after the finalization and another kill. |
| `RolledBackIndexIT` (long) | Release 0.5.0 gives the same hits and scores on the merged segments and co-occurrence file that this build wrote, and so does this build after the finalization. |
| `MixedDigestIT` (long) | Replicas of 0.5.0 and of this build have equal digests after generated and refused writes, and after a restart. |
| `StoppedShardUpgradeIT` (long) | Clusters of 0.4.0, in `-Dolder.release`, that a script's result or one of three moved documents has stopped start with every acknowledged write. |
| `UpgradeIT`, `StoppedLogUpgradeIT` | A whole-cluster upgrade from the 0.1.0 or 0.2.0 archive that `-Dprevious.release` names |

    bin/test --long RollingUpgradeIT -Dprevious.release="$(bin/build-previous-release)" -Dkavra.upgrade.nodes=5
