# A shard that never started blocks changes of its index

**Found by** `StaleMapIT`, on real processes, and reproduced in the simulation. It is open.

**Symptom.** One of three nodes is down, and an index with two copies is created on the others. When the node counts as lost, changes of the index get 503 for 30 s, with the advice to run `kavra recover`.

**Cause.** `LayoutPlanner` adds shards on the unreachable node, which stay `CREATING`. The next layout makes them `DRAINING`, and a schema change waits for every such shard until `Rebalancer` removes it.

**Options,** none of them tried. Removing a `CREATING` shard at once needs proof that a recovered map cannot show a shard with partitions in that state. Founding no shard without a reachable majority would leave only the nodes that fail during a creation.

**Test.** `UnstartedShardScenarioTest` is expected to fail.
