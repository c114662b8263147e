# Unreachable is not dead

## The fault

Reads and writes need no controller. So when two of a shard's three nodes were cut off from it for longer than the repair
delay, they kept serving, while `SchemaCoordinator` took their state `LOST` to mean that the shard could not serve. It
deleted the index without them. The cut side then answered from the old index and acknowledged writes to it.

## Options

| Option | Verdict |
|---|---|
| Leases from the controller, without which a shard stops | Correct, but every controller outage becomes a data outage, and safety depends on clocks. |
| Always wait for every shard | An index whose disks were replaced could never be deleted. |
| Skip a shard whose majority is `SUPERSEDED` | The first guess, and wrong: a node is also superseded when another takes only its name, and may still run. |
| Skip a shard only on evidence | Chosen. The evidence is a new id that answers at the old address, or an operator's expulsion. Both the current and the next voters must have lost their majority. |

The deletion is refused before anything is recorded, because a half-applied one would stop the healthy shards.

## Other places

| Place | Finding |
|---|---|
| `remove_index` | The same code. |
| A search of a pattern or `_all` | Wrong. It took no answer from the metadata group for "no newer map", and left out new indices with a 200. It now needs a confirmed map. |
| `--bootstrap` | Wrong. It took silent seeds for absent ones. See below. |
| A deletion that timed out | Wrong. It named the index, so it could arrive late and delete its successor. It now carries ids. |
| Adding an alias that another index has | Safe, but it could stall that index's healthy shards. Now refused early. |
| Abandoning a voter change, replacing a lost voter | Safe: the group's log decides. |
| Removing a lost node or an emptied shard from the map | Safe: it hosts or owns nothing, by quorum-applied records. |
| Not waiting for silent nodes after a map change | Safe: shards refuse their old schema epoch. |
| Statistics versions, replica selection | Affect scores within their stated limits, or speed. |

## Bootstrap

Waiting for the seeds before founding would be simplest, but scripts start the founder alone and wait for it to answer. So
it founds at once, and the cluster is provisional until it has held an index: each member keeps asking its seeds, and yields
to a cluster that has held an index, else has more nodes, else has the higher id. That needs no stored flag. Requests about
indices need a majority of the seeds to have answered. Requiring all would stop a first deployment with one machine late;
the price is that emptying a majority of the seeds while the rest are down can still found a second cluster.

## Tests against release a4a4688

| Test | On a4a4688 | With the fix |
|---|---|---|
| `IndexNameRun`, seeds 0 to 59 | 13 fail: 7 of 20 with deletion, 6 of 20 with `remove_index`, 0 of 20 with a plain swap | 0 fail |
| `FaultToleranceIT`, the cut of a shard's majority | 34 violations in the first round | 0 in 3 rounds |

The first version of the process test passed on a4a4688. Its operator chose nodes at random, and spent nearly all of the cut
waiting for 503s from the cut side: 1 to 3 replacements a round. It now skips nodes that reach no metadata group. The fault
test with random faults cannot find this bug, because its cuts are shorter than the repair delay.

The first run with the fix failed for another reason: `FanOut` ended its backoff on the timer thread, outside its scope.
