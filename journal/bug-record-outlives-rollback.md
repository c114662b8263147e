# The record in shared memory outlives a rollback to 0.4.0

- **Found by:** an independent tester (a model).
- **Symptom:** A disk was copied as its node returned to 0.4.0, and restored for the next start of 0.5.0. The node voted at once, and 20 of 20 reads were stale.
- **Cause:** Release 0.4.0 neither updates nor deletes the record, so it matched the copy.
- **No fix:** Disk and record then equal those of a node that was merely stopped, as in a [rollback with the machine's memory](bug-rolled-back-machine-votes.md). Distrusting every record before the finalization would let each restart beside a failed node stop its shards.
- **Mitigation:** The rollback step deletes the record, with which the tester's control passes.
- **Test:** `RollbackScenarioTest.rolledBackMachineDoesNotVote` has the same state, and is expected to fail.
