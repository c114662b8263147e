# A stalled dynamic field with a `null_value` blocked its index

**Found by.** The project's own records.

**How it showed.** While a fault delayed a field whose template had a `null_value`, or applied under `false_allow_templates`,
the healthy shards answered 503.

**Cause.** Shards [serve the previous epoch](bug-k17-healthy-shard-blocked-by-new-field.md) only if none of its documents can
have a value in the new field. These can: the previous mapping ignored a null, or a value without a template.

**Fix.** Shards serve the previous epoch after every dynamic field, and decide for each write. One of that epoch is parsed under
both mappings. If the new one adds or refuses a value, the write changes nothing and returns `MappingRequired`, so it
waits for the field like any other that has it. No old log has a write that was applied under a previous epoch.

**Not chosen.** Indexing such a write under either mapping. Under the previous one it could lack a published field. Under the
new one, a node with the previous mapping would miss an acknowledged value.

**Cost.** Until a shard's first write of the new epoch, its writer thread parses each document three times.

**Test.** `SchemaStallScenarioTest.searchSucceedsWhileAFieldWithANullValueIsStalled` and `PreviousEpochWriteTest`.
