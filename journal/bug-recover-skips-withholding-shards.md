# A recovery skipped the shards that withheld their votes

**Found by** an independent tester (a model), in a fix that no release had.

**Symptom.** Two of three machines booted from older disks, and the plan listed the shard. The recovery did not continue it, so its `_seq_no` repeated, and a conditional write with that of a lost write overwrote a later one.

**Cause.** An expelled voter counted as an empty log. After the expulsion, the rebooted voters elected a leader, and the next plan, or the repetition of an interrupted one, found nothing lost.

**Fix.** An expelled voter counts as silent. Its peers withhold their votes, also across restarts, until a recovery forces one of them.

**Cost.** A shard that has kept its majority, and whose expelled voter is not yet removed, needs another `kavra recover` if a second voter is rebooted.

**Test.** `RollbackScenarioTest.recoveryFromTwoOlderDisksRepeatsNoSequenceNumber`.
