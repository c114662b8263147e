# Balancing fills a node with a small heap

**Found by** a developer (a model).

**How it showed.** In one of five runs with unequal heaps, balancing filled the smallest node to its column limit, and writes got 429.

**Cause.** The planner does not know heaps or column sizes.

**Fix.** Since feature version 4, each node reports its column limit, its use of it, and each replica's share. After 30 polls at the limit, its largest replica
that fits another node gets a substitute, as for [a full disk](bug-almost-full-node-stalls-changes.md). Substitutes alone would move the copy back and forth,
since the node has room once it has left. So a node counts as unable to join a shard that would take it past 90% of its limit. That also keeps a substitute from filling its own node.

**Not done.** The layout still gives every node an equal share, so a small node ends with whole shards fewer, or none, and `rebalancing` stays true. New documents get
429 for those 30 s and the copy. Search replicas are not replaced. Weighing nodes by heap would avoid all that, but needs the weights in the map's layout.

**Cost.** About 30 bytes for each replica in each poll, by estimate.

**Test.** `ColumnLimitPlacementTest`, in the simulation, whose engines now share a node's limit as the real ones do.
