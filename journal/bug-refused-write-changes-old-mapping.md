# A lagging node mapped fields in a blocked or former index

**Found by** an independent tester (a model).

**Symptom.** A write got 403, or went to an alias's new index, and the blocked or former index still gained its field.

**Cause.** The controller accepts new fields from an earlier epoch if the mappings agree. Only limited keys confirmed the map first.

**Fix.** `SchemaResolver` confirms the map before any write creates an index or a field.

**Not chosen.** Refusing earlier epochs at the controller would make concurrent writers of new fields retry in turn.

**Cost.** One confirmation by the metadata group for each group of writes that changes a mapping. A block that is set during the write can still leave the field.

**Tests.** `StaleDefinitionScenarioTest.writeAddsNoFieldToAnIndexWhoseBlockItsNodeMissed` and `writeAddsNoFieldToTheFormerIndexOfItsAlias`.
