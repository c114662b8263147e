# A repeated recovery left two sole voters

**Symptom, seen once.** After a recovery was interrupted by a damaged `vote` file and repeated twice, a shard kept its documents but answered a write
with 503. The guess was that two copies had each been made the sole voter.

| Attempt, in the simulation | Result |
|---|---|
| Five recovery cases, up to four runs that a restart of their node interrupts at a random step, with random votes damaged between them; 300 seeds | No failure |
| The same with random restarts of any node, so that a run also meets the damage itself; 500 seeds | No failure |
| By reading: two copies that the map does not list as serving, and a read error on the first survivor's vote, which its node reports only after five tries | Two sole voters |

**Cause.** Without a known survivor, a run ignores a candidate that gives no position. It closed only the hosts that were no candidates, so that copy opened
again as the sole voter that the first run had made it. The second survivor then followed it, with a different applied state. A third run repaired the
shard, and no write got 503. So this is the guessed state, but not shown to be the cause of the symptom.

**Fix.** Every host that is neither the survivor nor one of its peers is closed.

**Test.** In `InterruptedRecoveryTest`: `candidateThatGivesNoPositionDoesNotReturnAsASecondSoleVoter`, and the long
`recoveryIsRepeatedWhileVoteFilesAreDamagedAndRepaired`.
