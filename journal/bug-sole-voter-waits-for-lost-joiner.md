# A rebooted sole voter waits silently for a joiner that has lost its disk

- **Found by:** an independent tester (a model). It was a regression of [the check of sole voters](bug-rolled-back-sole-voter-serves.md).
- **Symptom:** A node failed while it received a shard's second copy, and the only voter rebooted. The shard stayed red, even after that node returned empty, and nothing named the cause.
- **Cause:** The check waits for every joiner, and a superseded id never answers.
- **Fix:** A superseded joiner counts as having answered. The log and the manual name the wait.
- **Kept:** The wait for a joiner that is down. It becomes a voter before the map says so, and may then hold writes that the rebooted disk lacks. `kavra recover` ends the wait. The tester's script keeps the joiner down, so it still reports this.
- **Test:** `SoleVoterRollbackScenarioTest.rebootedSoleVoterWaitsForAJoinerUntilThatReturnsEmpty`.
