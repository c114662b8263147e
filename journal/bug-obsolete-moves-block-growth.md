# Moves to a shard that had left the layout blocked growth and drains

**Found by** an independent tester (a model), on real nodes with small disks.

| How it showed | Cause | Fix |
|---|---|---|
| Three full nodes got a fourth and then two more, and no data moved. A new node without space for its moves could not be drained. | The new layout marked the targets as draining but kept the moves to them, which held every batch slot and kept those shards in use | The controller aborts such moves, without suspending balancing |
| Health was green, and each `failure` null | Failures were recorded only after the import, and the target refused the `Import` itself | They are recorded from the first `Import` on |

**Cost.** A change of layout discards copies that were under way to a dropped shard. They would have had to move again.

**Test.** `FullTargetScenarioTest.moveIsAbortedWhenItsTargetLeavesTheLayout` and `importThatIsRefusedForDiskSpaceIsReported`.
`MissingCopyHealthScenarioTest` needs a dropped target that is still in use, so it now holds the abort.
