# A stalled change of aliases or settings blocked the index's healthy shards

**Found by** the project's own records.

**Cause.** A shard that has applied a change refuses the previous schema epoch, and coordinators learn the new one only when every shard has it.

**Fix.** Shards already [serve two epochs](bug-k17-healthy-shard-blocked-by-new-field.md) after a dynamic field. `EpochCompatibility` asks for the same
wherever a coordinator with the previous definition gives no wrong answer: the index only gains aliases, or changes settings that affect no request. Release
0.3.0 understands that mark, so it needs no feature version.

**Open.** An alias swap or removal, a write block, a limit and an explicit mapping still block. A shard cannot tell a stalled change from a published one that the
coordinator has missed, and serving the latter is wrong.

| Option for those | Verdict |
|---|---|
| Serve both epochs until a third phase fences the old one | For a time, two nodes resolve one alias to different indices. |
| Treat an explicit mapping that only appends like a dynamic one | It can add a sub-field to a column, which an update in place under the previous epoch may not index. |
| A refused coordinator confirms with the metadata group that the change is still pending, and repeats its read under the pending epoch | Correct for reads while that group has a majority, at one more round trip each. Not for writes, which could pass a block that is published meanwhile. |

**Reads, in 0.4.0.** `PendingEpochReads` is the third option, for changes that keep the mapping and the analyzers. The confirmation [follows the last reply](bug-search-of-swapped-alias-sees-later-writes.md), and no message changes. It also spares searches the wait at the fence and the swap of a [live reindex](jobs.md).

**Writes, in 0.4.0.** We were wrong that a write needs the confirmation. The pending change is committed, so the coordinator knows both definitions.
If a write means the same under both, it is correct on either side of the publication, and `PendingEpochWrites` repeats it under the pending epoch. That costs one
more log round, only after a refusal. It excludes a write through the alias that changes, a fenced index, and a change that can still be abandoned, whose epoch could be used again.

**Test.** `SchemaStallScenarioTest`. Its `writeSucceedsWhileAnAliasRemovalIsStalled` passes with its body unchanged. [Mappings followed in 0.5.0](bug-stalled-widening-blocks-healthy-shards.md).
