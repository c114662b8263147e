# A search during a widening truncated a script's fraction

- **Found by:** an independent tester (a model). It is a regression of [searching under the published schema](bug-stalled-widening-blocks-healthy-shards.md).
- **Symptom:** A script stored 10.5 while its field was being widened, and searches read 10 until the change was published. It needed no fault.
- **Cause:** A write may reach a shard with the pending schema if both schemas accept it. The result of a script is checked only there, under the pending one. A field that the change adds was missed in the same way.
- **Fix:** `PendingEpochWrites` holds scripts while a pending change adds or alters a field.
- **Untried:** Letting the shard check the result against both schemas, which changes what an entry does.
- **Cost:** If a fault stalls such a change, scripts on the shards that have it get 503. New dynamic fields are not affected.
- **Test:** `SchemaStallScenarioTest.scriptStoresNoValueThatOnlyThePendingMappingCanSearch` has the added field, since the simulation widens nothing. The tester's script without a fault passes.
