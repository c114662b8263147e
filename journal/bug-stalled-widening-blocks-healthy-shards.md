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

A search still gets 503 while an index's change to a new feature version is stalled, because the shards then store and count by different rules,
and while the metadata group has no majority to confirm. `UpgradeScenarioTest.searchSucceedsWhileAShardLacksTheNewFeatureVersion` and
`SchemaStallScenarioTest.searchSucceedsWhileAChangeIsStalledWithoutAMetadataMajority` show both, and are expected to fail.

## Cost

A refused write is parsed once more on the coordinator. A search during a change takes a second round and a confirmation, and a column read tests one more flag.

## Test

`SchemaStallScenarioTest`, where `writeSucceedsWhileAnExplicitMappingIsStalled` and `searchSucceedsWhileAnExplicitMappingIsStalled` pass with their bodies unchanged,
`PendingEpochWritesTest` and `PendingSchemaSearchTest`.
