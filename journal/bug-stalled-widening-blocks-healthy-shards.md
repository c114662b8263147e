# An interrupted widening or mapping change blocked the healthy shards

Found in the project's own records. One shard lost its majority during the change, and the other answered every write and read by id with 503.

## Cause

A shard that has applied a change refuses the previous epoch. Coordinators used the pending epoch only if the mapping, the analyzers and the limits were equal.

## Fix

The pending definition is committed, so the coordinator knows both. After a refusal, `PendingEpochWrites` validates and encodes each write under the pending one too,
and repeats it with that epoch. An update in place thus carries a double for a column that the shard has widened. Only the ids with a write that the pending
definition refuses, or that needs a field, wait. A read by id returns sources, which no schema changes, so `PendingEpochReads` allows it under any pending change.

No message changes, and a shard sees only what it would see after the publication.

## Open

A search still gets 503 while a change of the mapping or the analyzers is stalled. It needs every shard, so that matters only if the stalled shard can answer reads.
Shards at two epochs can compile different terms, and searches carry their statistics by position.

## Cost

A refused write is parsed once more on the coordinator.

## Test

`SchemaStallScenarioTest`, where `writeSucceedsWhileAnExplicitMappingIsStalled` passes with its body unchanged, and `PendingEpochWritesTest`.
