# A name that the map had forgotten repeated a primary term

**Found by** the project's own records.

**Symptom.** An outdated `if_seq_no` could overwrite a later write, if its alias had left its last index before the finalization, before 1,000 other names, or in changes that a recovery of the metadata group lost. The last case includes an index that the recovery drops.

**Cause.** A name that the list of released names lacked counted as never used.

**Fix.** The list gets a wildcard whenever it may lack a name: at an eviction, at the finalization of a cluster that has had an index, and in a new lineage. Every unknown name then counts as used. Aliases and index names have separate wildcards, and an index under the remembered name of a deleted index still starts at term 1.

**Cost.** In such a cluster, a new index starts above term 1, and a new alias changes the term of its index, so valid conditions get 409 once. A client that sends the constant `if_primary_term=1` fails there.

**Open.** A name that is released and used again at feature version 4. Release 0.4.0 leaves the same map whether or not the alias ever existed, so the only fix is a new term for every new index. That was tried, and passes the test. It also changes what an unfinalized cluster answers, and refused every conditional write of the simulation's upgrade workload, which sends term 1. It was undone. A [narrower rule](bug-fixes-wait-for-finalization.md#a-reused-alias-repeated-a-primary-term) covers most cases.

**Tests.** `PrimaryTermScenarioTest`: `aliasThatPrecedesAThousandReleasedNamesGetsAnotherTerm`, `aliasThatIsReleasedBeforeTheFinalizationGetsAnotherTermAfterIt` and `aliasOfAnIndexThatARecoveryHasLostGetsAnotherTerm`.
