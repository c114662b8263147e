# A recovery that lost a restore reused its term and ignored later moves

- **Found by:** a review of the code, and reproduced in the simulation.
- **Symptom:** A snapshot with a primary term of 5 × 10^9 was restored, and a recovery of the metadata group lost that change. A second restore got the same term, so an outdated `if_seq_no` could match. A move that had followed the first restore stayed missing from the map.
- **Cause:** A restore advances the operation ids past its stored term, but a new lineage skips only 10^9 ids. The recovery also took a move with a higher id for one that had begun after its survey.
- **Fix:** Each lineage adds another 2^20 to the offset of a restored term. If a shard has a move that a map confirmed after the survey cannot have issued, the recovery advances the ids to 10^9 past it, and surveys again.
- **Rejected:** Not advancing the ids at a restore. Terms of later changes could then equal the restored one.
- **Cost:** After a recovery of the metadata group, a survey is repeated if a move began during it.
- **Tests:** `PrimaryTermScenarioTest.restoreOfAHighTermThatARecoveryHasLostGetsAnotherTerm` and `recoveryAdoptsAMoveThatFollowedALostRestoreOfAHighTerm`.
