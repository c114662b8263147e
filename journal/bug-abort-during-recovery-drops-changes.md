# A recovery lost the writes of a source that was over its memory share

**How it showed.** In the simulation, a shard lost its majority during a move whose target was ahead of the source's survivor. If the move's changed ids exceeded the survivor's share of the heap,
the recovered partition lacked writes that the survivor had, in 4 of 4 seeds.

**Cause.** `MetadataMemoryLimiter` kept asking for an abort of the move. The request succeeded as soon as the recovery made the survivor the leader. An abort drops the changed ids, so
[`ImportMerge`](bug-recover-prefers-partial-import.md) had nothing to copy.

**Fix.** From feature version 6, an abort on a suspended shard keeps the ids until the shard resumes. They cannot grow meanwhile, and the limiter asks nothing of a suspended shard.
The second change alone is not enough, since a request from before the recovery is still being retried.

**Test.** `NewestCopyRecoveryTest.sourceOverItsMemoryShareIsMerged`.
