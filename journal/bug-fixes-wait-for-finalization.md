# Five bugs remained until the finalization

**Found by** the project's own records. Their first fixes need feature version 5, but a cluster may run unfinalized for weeks.

## A rolled-back disk voted

**Fix.** [The rule for unproven disks](bug-last-second-rollback-loses-writes.md) now holds at every feature version. Before version 5 it asks with `recovery.get_position`, which 0.3.0 and 0.4.0 answer, and a recovery's survey lists an abstaining replica as blocked.

**Cost.** A node's first start on this release counts as a reboot, so upgrading one of three voters while another is down stops the shard until that returns or an operator recovers. Before the finalization no answer is proven, so all other voters must answer. One with an emptied disk never does.

**Tests.** `UnfinalizedScenarioTest`: `rolledBackDiskWaitsForTheIntactVoter`, `recoveryEndsTheWaitForALostVoter` and `rebootedVoterDoesNotWaitForADamagedLog`.

## A recovery beside older nodes lost writes

Release 0.3.0 cannot repeat the export of a move, so a survivor without those files lost its updates. A controller of 0.4.0 ignores the cancellation of a recorded swap, and deletes the source although the destination has lost writes.

**Fix.** The recovery gets 409, naming the nodes to upgrade, if a survivor lacks the files of a move beside 0.3.0, or if a live reindex is active beside 0.4.0. An upgrade needs no majority, and the recovery needs no finalization.

**Tests.** `TargetWithoutFilesRecoveryTest.recoveryBesideANodeOfVersion3KeepsTheUpdates` and `RecoveryOverlapScenarioTest.recoveryDuringASwapWaitsForTheUpgradeOfTheRemainingNodes`.

## A reused alias repeated a primary term

**Fix.** At feature version 4, every index that gains an alias gets a new term, which 0.4.0 enforces. Other new indices keep term 1.

**Cost.** A valid condition gets 409 once after its index gains an alias, as after the finalization.

**Version 3: no fix is possible.** Any node may run 0.3.0, which answers with term 1 and accepts a condition exactly if it has term 1 and the document's `_seq_no`. An outdated condition from the alias's previous index and a valid one
can therefore be the same request to the same state. Only renumbering the stored documents would separate them. That is a rewrite of the index at each alias change, and it refuses every valid condition too.

Assigning terms at version 3 all the same was tried. The test then passes, and an upgraded node answered with term 5. After a rollback, the real 0.3.0 answered with term 1 for the same document.
In a mixed cluster, a valid condition would thus get 409 whenever its read and its write reach different releases, and 0.3.0 would still accept an outdated one. The change was undone.

**Open.** At version 4, an alias that 0.4.0 added can have term 1, and so has an index that is later created under that name. The only fix for that [was tried and undone](bug-forgotten-name-repeats-term.md).

**Tests.** `UnfinalizedScenarioTest.swapInTwoRequestsChangesTheTerm` and `PrimaryTermScenarioTest.aliasThatIsReleasedAtFeatureVersion4GetsAnotherTerm`. `swapAtFeatureVersion3ChangesTheTerm` is expected to fail.

## A queued snapshot lacked its alias

**Fix.** The controller keeps the aliases from the first map that has the job (`SnapshotAliases`).

**Open.** Another controller has only the map, which at version 4 is the same whether the swap preceded the job or followed it. It could be right only if every swap waited for the snapshots of its indices, or failed them.
The first blocks alias changes for hours, and the second loses a backup to save an alias.

**Undone.** Writing the aliases to a file beside the job's pins passed the test, and the real 0.4.0 resumed such a snapshot. But a new file needs feature version 5, which already stores the aliases.
It also made a second cluster that writes to the repository discard a snapshot that had been queued for a day.

**Tests.** `UnfinalizedScenarioTest.queuedSnapshotHasItsAlias`. `snapshotOfAnotherControllerHasItsAlias` is expected to fail.

## Outdated statistics: no fix is possible

An older coordinator scores with its statistics version, and any node can be rolled back between two pages without a write. Those pages must agree, so an upgraded coordinator must use the same version.
A new version takes effect only at a write, on every node, and building one for each write is a scan of the index. So exact scores before the finalization would trade a lag for pages that skip and repeat hits.

## Changes without a feature version

The 100 commits before these fixes were reviewed for changes to messages, files, log effects and compilation. Apart from the swap above, these are ungated, and stay so:

| Change | Why it is safe beside 0.4.0 |
|---|---|
| The mark on unsafe integers | It uses the existing list of omitted fields, which is local to a replica. Only the lenient parser sets it, and the one outcome that reads the list uses the strict parser. |
| A script in a child JVM | It runs the same interpreter, and returns the same outcome and work units. |
| `LostJobCloser` | It appends a command of version 4, with its old effect. |
| Exclusions | The controller resolves them by its own release's rule. A deletion takes no pattern. |
| Details of hits, and highlight boundaries | One replica computes each hit, and no value is merged. |
| Counts of 0 left out of a statistics reply | 0.4.0 reads an absent field or term as one that matches nothing. |
