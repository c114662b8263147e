# The speed of snapshots

These runs are of release 0.4.0. [The manual](../docs/reference/performance.md) has the current figures.

## Measured

One node with 295 MB from `kavra bench small --listings 300000`, without rate limits, on 9 shared cores and one disk of an AMD EPYC virtual machine. Three alternating runs:

| Repository | Snapshot, s | Restore, s |
|---|---|---|
| `fs` | 0.77, 0.39, 0.39 | 1.17, 0.75, 0.66 |
| `s3`, SeaweedFS on loopback | 2.27, 1.61, 1.58 | 0.95, 0.75, 0.71 |

At the default rate and 60% load, an `fs` snapshot [did not change p99](snapshots.md#speed) in three paired runs; two other runs had write p99 of 52 and 64 ms.
