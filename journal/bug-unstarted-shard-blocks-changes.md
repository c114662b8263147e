# A shard that never started blocks changes of its index

**Found by** `StaleMapIT`, on real processes, and reproduced in the simulation.

**Symptom.** One of three nodes is down, and an index with two copies is created on the others. When the node counts as lost, changes of the index get 503 for 30 s, with the advice to run `kavra recover`.

**Cause.** `LayoutPlanner` adds shards on the unreachable node, which stay `CREATING`. The next layout makes them `DRAINING`, and a schema change waits for every such shard until `Rebalancer` removes it.

**Fix.** `Rebalancer` removes an unused `CREATING` shard in the step that would drain it. The 30 s serve retries of writes, and it has had none. That state proves nothing [in a recovered map](bug-interrupted-recovery-deletes-shard.md), so such a shard is drained until the recovery ends.

**Not chosen.** Founding no shard without a reachable majority would miss the nodes that fail during a creation.

**Cost.** None.

**Test.** `UnstartedShardScenarioTest`.
