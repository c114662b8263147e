# A damaged segment was never repaired on a half-full disk

**Found by.** An independent tester (a model).

**How it showed.** Health stayed yellow, and the node refused about 80 copies in two minutes.

**Cause.** `CheckpointRestorer` treated its own lack of space as a failure of the peer.

**Fix.** It reports that cause, on which the replica is removed from its group, deleted and added again.

**Cost.** The group has one voter fewer during the copy.

**Test.** `StateMachineDiskFaultTest.restoreOfADamagedCheckpointReportsLackOfSpace`.
