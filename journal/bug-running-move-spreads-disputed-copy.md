# A running move spread a disputed copy

**Found by** a generated test of `no_majority` with search replicas and moves.

**Symptom.** A comparison ended as `no_majority` while a partition was leaving the shard. The move completed, so the target had only the leader's content, and the source dropped the other versions.

**Cause.** Only the controller aborted such a move, after its next load report. A move that had its files ended sooner.

**Fix.** The source's `MoveDriver` reads the outcome itself before each batch of changes, and requests the abort unless the partition is fenced. No format changes.

**Not covered.** A move that has fenced its partition before the outcome is applied, like one that ends before the comparison.

**Test.** `DisputedShardScenarioTest.drainOfTheWrongCopiesKeepsTheCorrectOne`, with `FROM_THE_SHARD`.
