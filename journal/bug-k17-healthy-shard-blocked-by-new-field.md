# One new field during a fault stopped every request of the index

**Found by.** The project's own records, and an independent tester (a model).

**How it showed.** A document with an unmapped field arrived while a shard or the metadata group lacked its majority,
the controller was cut from a shard, or a leader was paused. Searches and writes on the healthy shards waited or got
503 until the fault ended.

**Cause.** A shard refused every schema epoch but its own. The healthy shards had applied the new epoch, and
coordinators learn it only when all shards have.

**Fix.** A schema that only appends dynamic fields records the size of the previous mapping. A shard with such a
schema also serves the previous epoch, reads with the truncated mapping. It stops at its first write batch of the new
epoch, which proves that the epoch is published and may hold the new field. A move passes that on to its target. The
record is part of the schema, so checkpoints and new shards have it, and entries of earlier releases replay as before.

**Not chosen.** Accepting the previous epoch after every change: old logs hold refused batches that were sent again,
and would apply twice.

**Cost.** Until a shard has had a write of the new epoch, each change batch of a move into it carries the schema.
Other changes keep the strict check, since a stale coordinator must not pass a block or an alias swap. A field
in which a document of the previous epoch can have a value needed [another fix](bug-stalled-template-field-blocks-index.md).

**Test.** `SchemaStallScenarioTest`, and two cases of `IndexDefinitionScenarioTest`.
