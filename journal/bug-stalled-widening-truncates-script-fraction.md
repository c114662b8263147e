# A search during a widening truncated a script's fraction

- **Found by:** an independent tester (a model). It is a regression of [searching under the published schema](bug-stalled-widening-blocks-healthy-shards.md).
- **Symptom:** A script stored 10.5 while its field was being widened, and searches read 10 until the change was published. It needed no fault.
- **Cause:** A write may reach a shard with the pending schema if both schemas accept it. The result of a script is checked only there, under the pending one. A field that the change adds was missed in the same way.
- **Fix:** `PendingEpochWrites` holds a script while a pending change adds or alters a field that it may set. `ChangedSourceKeys` compares the top-level keys of those fields, and of the fields that copy to them, with the constant keys in the script. `ConstantKeys` also resolves a key that is a member of an unmodified `params`, or a variable that is assigned such a string once. Only the coordinator uses that, so no entry changes its effect.
- **Untried:** Letting the shard check the result against both schemas, which changes what an entry does.
- **Cost:** If a fault stalls such a change, a script gets 503 on the shards that have it if it names such a key, uses `ctx._source` as a whole, has any other computed key or is a scripted upsert. New dynamic fields are not affected. The first fix held every script.
- **Test:** `SchemaStallScenarioTest.scriptStoresNoValueThatOnlyThePendingMappingCanSearch` has the added field, since the simulation widens nothing. The tester's script without a fault passes. `scriptOfOtherFieldsSucceedsWhileAnExplicitMappingIsStalled` passes with its body unchanged, as does `scriptWithAComputedKeySucceedsWhileAnExplicitMappingIsStalled`. `ChangedSourceKeysTest` has the cases, and `ConstantKeysTest` compares the resolved keys of random scripts with their execution. `scriptWithAKeyFromTheDocumentSucceedsWhileAnExplicitMappingIsStalled` is expected to fail, since only the shard knows that key.
