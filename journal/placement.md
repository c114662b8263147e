# Placement

## Problem

Every search visits every shard, so the number of nodes that it touches sets its cost. Growth from 40
to 160 nodes has to leave every node with a near-equal share, and should copy little more than the new
nodes must receive.

## Layout

| Option | Nodes that a search visits, of 160 | Balance |
|---|---|---|
| Replicas placed one by one on the emptiest nodes, several shards a node | More than a third: the replica sets overlap, so a cover is not exact | Any node count |
| Disjoint groups of three, one shard each | 53 | One or two nodes stay empty unless the count divides by three |
| Disjoint groups, and a ring of 4 or 5 smaller shards for the last group | 54 | Any node count |

The third was built; the other two rows are arithmetic. In a ring of n nodes each shard has three
consecutive nodes and a third of the usual data, so each node holds the usual amount. Ring nodes run
three groups where the others run one, which showed in thread counts (journal/scale-bottlenecks.md).

The layout is recorded in the map with a fingerprint of the nodes that it was planned for, and is
planned again only when that changes. A planner that derived it from the current shards on every run
would see the empty new shards and the half-drained old ones of its own unfinished plan, and change
its mind.

## Balancing partitions

The objective is the sum of squared node loads. It needs no target share for each shard, so rings,
zones of unequal size and several shards on the same nodes are not special cases. The planner moves
units from the fullest nodes to the emptiest in memory until no gap exceeds 1.1 units or 2% of a
shard, and emits only the net difference.

A partition weighs the mean of its generation, not its own reported size. Ids hash uniformly, so real
differences are small, while reports are up to a second apart. Early in a bulk load that second is a
factor of two, which would start moves.

The unit is a slot with all its generations, so an id lookup stays on one shard. With fewer than two
slots a shard the unit is a partition; otherwise 256 slots could never use more than 768 nodes.

A manual move suspends balancing until the nodes change. Pinning only the moved partition was
considered: the planner would then move another one back, in the middle of the operator's work.

## Results

`kavra bench stand-in-local --nodes 3 --peak-nodes 12 --final-nodes 4 --rollovers 3 --listings 200000`:

| Step | Copied | Minimum | Fullest node to mean |
|---|---|---|---|
| 3 to 12 nodes | 451 MB | 452 MB | 1.003 |
| 12 to 4 nodes, drained together | 401 MB | 402 MB | 1.001 |

The minimum is what the receiving nodes lack for an even spread. `PlacementTest` holds 40 to 160, 160
to 40 and five other changes to 1.25 times the minimum, and to 15% above the mean. It plans 40 to 1,000
nodes with 100 generations (334 shards, 24,584 moves) in 295 to 640 ms on a busy machine.

## What is not minimal

A move copies its partition to all three replicas of the target, including any that have it already.
So a change that only forms a ring copies more than it needs to. From 3 to 4 nodes, three quarters of
the partitions move to three new shards: 2.25 copies of the data, where the new node needs 0.75.
Splitting a shard in place would fix that, and is not built. Changing the node count in one batch, to
a multiple of three, avoids it.

The first version rebuilt a ring of five in a new order when one of its nodes was replaced, and copied
256 partition replicas where the replaced node had held 154. The newcomer now takes its predecessor's
position.
