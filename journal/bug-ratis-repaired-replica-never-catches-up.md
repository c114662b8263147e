# With Ratis, a replica that was repaired from a newer checkpoint never appended again

**Found by** an independent tester (a model).

**How it showed.** A damaged checkpoint was replaced while the shard took writes. Health stayed yellow, also after a restart.
A crash just after a lagging replica had stored a peer's checkpoint had the same effect.

**Cause.** The log ended before the new checkpoint. Ratis keeps the open segment, and refuses an entry after that gap.

**Fix.** Before a start, `RatisDirectory` deletes a log that ends before the checkpoint, or has another term at its index. The vote stays.

**Cost.** A start parses the retained entries before the checkpoint once more.

**Test.** `RatisRecoveryTest.appendsAfterACheckpointThatIsPastTheEndOfTheLog` and `dropsALogWhoseTermDiffersFromTheCheckpoint`.
