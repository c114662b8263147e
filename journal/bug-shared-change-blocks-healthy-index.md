# A change of two indices blocked the healthy one

**Found in** the project's own records.

**Symptom.** The write index of an alias was deleted just after the alias's other index had lost its majority. Writes to the former got 503 until that returned. After a removal of the alias, writes through it did.

**Cause.** The other index [gets a new term](bug-alias-takeover-without-new-term.md), so both are in one change. The controller refuses a change of an index without a majority, but learns of that only after some seconds.
The healthy index applied the change at once, and then refused writes until its publication.

**Fix.** For a change of several open indices, `SchemaCoordinator` first commits an entry without effect on each of their shards, an empty `Retire`. Every release applies that alike, so it needs no feature version.

**Cost.** One more log round for such a change. A majority that is lost between the two rounds still has the old effect.

**Test.** `SharedChangeScenarioTest`.
