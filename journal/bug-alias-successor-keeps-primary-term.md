# An alias's next index could keep the primary term

**Found by** an independent tester (a model), in a fix that no release had.

**Symptom.** An outdated `if_seq_no` overwrote a later write, if two indices had got the alias in one request, or the second was created with an alias that the first had lost.

**Cause.** [The first fix](bug-restore-reuses-seq-no.md) compared only with the published map, and did not look up released aliases for a new index.

**Fix.** It does both now, and each index of a change gets a term of its own.

**Tests.** `PrimaryTermScenarioTest.indicesThatGetAnAliasTogetherHaveDifferentTerms` and `indexThatIsCreatedWithAReleasedAliasHasAnotherTerm`.
