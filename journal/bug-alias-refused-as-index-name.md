# An alias with a capital letter was refused as an index name

**Found by** an independent tester (a model).

**Symptom.** `_reindex` into the alias `Live` got "must be lowercase". So did a write through a node that had not received the alias.

**Cause.** The automatic creation validated the name before anybody looked it up.

**Fix.** After that refusal the map is [confirmed](bug-finalized-features-refused-by-stale-node.md), and a name that exists needs no creation.

**Test.** `StaleDefinitionScenarioTest.aliasWithACapitalLetterNeedsNoCreation`.
