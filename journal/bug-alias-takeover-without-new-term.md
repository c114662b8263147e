# Two more takeovers of an alias kept the primary term

**Found by** an independent tester (a model), in a fix that no release had.

**Symptom.** An outdated `if_seq_no` overwrote a later write, if the write index left an alias that it had shared since 0.4.0, or an index was created under the name of a removed alias.

**Cause.** An index that became an alias's only index was not part of the change, so it relied on a term from when it got the alias, which 0.4.0 did not assign. A new index's own name was not looked up among the released names.

**Fix.** `PrimaryTerms.findNewWriteIndices` compares each alias's write index before and after a change, and the planner includes the new one and gives it a term. This replaces the cases for the write flag and for an alias that two indices get together. The released names mark aliases, because an index under the name of a deleted index must start at term 1, as in OpenSearch.

**Cost.** Removing an alias or deleting an index changes the index that is left with the alias's writes. The request gets 503 while a shard of that index has no majority, and earlier conditions on that index get 409.

Names that the list lacks are [another bug](bug-forgotten-name-repeats-term.md).

**Tests.** `PrimaryTermScenarioTest.remainingIndexOfAnAliasGetsANewTerm` and `indexThatIsCreatedUnderAReleasedAliasHasAnotherTerm`.
