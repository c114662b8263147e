# An interrupted widening or mapping change blocked the healthy shards

Found in the project's own records. One shard lost its majority during the change, and the other answered every write and read by id with 503.

## Cause

A shard that has applied a change refuses the previous epoch. Coordinators used the pending epoch only if the mapping, the analyzers and the limits were equal.

## Fix

The pending definition is committed, so the coordinator knows both. After a refusal, `PendingEpochWrites` validates and encodes each write under the pending one too,
and repeats it with that epoch. An update in place thus carries a double for a column that the shard has widened. Only the ids with a write that the pending
definition refuses, or that needs a field, wait. A read by id returns sources, which no schema changes, so `PendingEpochReads` allows it under any pending change.

No message changes, and a shard sees only what it would see after the publication.

## Searches

A search needs every shard, so it is affected only if the stalled shard can answer reads. It then got 503 for as long as the stall lasted.

From feature version 5 on, the coordinator repeats a refused read with `ReadRequest.toleratesNextEpoch`. A shard at the next epoch then answers under the published
schema, which it takes from its node's map. The result counts only once the metadata group has confirmed that the change is still unpublished.
Fields keep their ordinals and index-time analyzers, so only a widened column differs: `NumericColumn.narrowValues` reads it as longs, without indexes or caches.
It has no fraction yet, because only writes that both definitions accept pass before the publication.

| Option | Why not |
|---|---|
| Compile under each shard's own epoch | The terms can differ, statistics are carried by position, and sort values of two types would be merged. |
| Keep the previous schema in the shard | Changes the checkpoint, and retains large synonym lists. |
| Abandon the change | A shard may have applied it, and one epoch must not name two schemas. |

### During a finalization

A change to feature version 5 was excluded, on the assumption that shards then store by different rules. They do not: versions 3 to 5 differ in which writes they accept
and in how they compile a search, and the published schema selects the compilation. So such a change is now readable too, though never equivalent. A later version must check this again.
`UpgradeScenarioTest.searchSucceedsWhileAShardLacksTheNewFeatureVersion` passes with its body unchanged, and `PendingSchemaSearchTest.resultIsUnchangedByAFinalization` compares the real engine's results.

### Without a metadata majority

Every search got 503. Now a search that means the same under both definitions skips the confirmation, because its result is right whether or not the change is published.
`MappingExtensionCheck` requires all of this:

- The change concerns one index, and only appends fields and objects that are not nested. Names, settings, analyzers and the feature version are equal.
- The search addresses only that index, and has no suggestion or `more_like_this`.
- With its alias filter, it consists of listed kinds of queries, sort keys and aggregations. They name, without a pattern, only published fields that gain no sub-field.

A later change is published only once the shards have it, and they then refuse the search's epoch.

`SchemaStallScenarioTest.searchSucceedsWhileAChangeIsStalledWithoutAMetadataMajority` passes with its body unchanged. `searchOfAPendingFieldFailsWithoutAMetadataMajority`,
`noSearchPassesAnAliasRemovalThatFollowsAMappingChange` and `MappingExtensionCheckTest` show the limits, and `PendingSchemaSearchTest` compares the real engine's results under both mappings.

Any other search still gets 503. That is necessary if it names a pending field. For a change of analyzers, settings or aliases, a widening, and parts such as highlights and `query_string`,
the comparison is not built: `searchSucceedsWhileAnAnalyzerChangeIsStalledWithoutAMetadataMajority` is expected to fail. These options were analysed and not built:

| Option | Why not |
|---|---|
| Skip the confirmation | The majority may be behind a cut, and have published the change. A search would then miss a field, or follow an alias, after the acknowledgement of its change. |
| Use the pending definition once every shard has it | Nodes that reach the majority still use the published one, so two nodes would resolve one alias differently. |
| Take a shard that still lacks the change, read after the last reply, as proof that it is unpublished | Correct, but it covers only a second fault of that shard. Shards apply a change without the metadata group, so usually all have it. |
| Compile under both definitions and compare the plans | Would cover the remaining searches, but `CompiledSearch` has no equality, and a second compilation may have to build analyzers. |

## Cost

A refused write is parsed once more on the coordinator. A search during a change takes a second round and a confirmation, and a column read tests one more flag.

## Test

`SchemaStallScenarioTest`, where `writeSucceedsWhileAnExplicitMappingIsStalled` and `searchSucceedsWhileAnExplicitMappingIsStalled` pass with their bodies unchanged,
`PendingEpochWritesTest` and `PendingSchemaSearchTest`.
