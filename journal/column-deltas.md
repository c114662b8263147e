# Checkpoints of changed columns

## Problem

One update made the next checkpoint rewrite all columns of its segment. For 150M listings that is 3.7 GB in 38 s, about every three minutes at 22,500 updates a
second: 1.8 TB a day on each node. The checkpoint's snapshot also kept every overwritten value for those 38 s.

## Options

Only the last was built. The other figures are estimates.

| Option | Verdict |
|---|---|
| Rarer checkpoints | No new format, but four times fewer means a minute of replay after a crash. |
| Rewrite only changed blocks, which the undo heads already identify | 2M changed documents touch a third of the blocks of 32. |
| Find changed documents by `_seq_no` | No work for the writer, but counters belong to partitions, and a move's catch-up sets older numbers. |
| A chain of deltas, each since the previous checkpoint | About a quarter of the writes of the next row, for up to 30 files a segment and a set that every checkpoint resets. |
| **One delta since a base** | Two files, and a set that only a new base resets |

## Design

- The writer sets a bit after each change. The bits are a superset of the changes since the base, and the delta reads those documents in its snapshot. So the
  checkpoint needs no step on the writer thread.
- A new base clears the bits, and sets those again whose documents may have changed after its snapshot. A snapshot older than the base gets a full file.
- A delta grows with every checkpoint. The base is replaced when its deltas together have had as many documents as it has, which minimizes the bytes for a
  checkpoint if they grow evenly.
- The delta has the name `N.columns` and a new format version, so the manifest is unchanged, and a missing base is found like any missing file.
- A loaded segment keeps its base. Before, the first checkpoint after each start rewrote even unchanged columns.

## Result

A node with 150M listings under 22,500 updates a second wrote 55 MB for that segment in its first checkpoint, instead of 3,690 MB. That is one run. If deltas grow evenly, a
base lasts 12 checkpoints, whose mean is then about 600 MB; repeated updates of popular listings make it less. A whole cycle was not measured.
