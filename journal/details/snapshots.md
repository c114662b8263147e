# Snapshot failures and speed

As of release 0.4.0. [The manual](../../docs/README.md) has the summary.

## Failures

A repository runs one job at a time, and jobs survive crashes. `GET /_kavra/cluster` lists them, with the last 20 failures. A failed job leaves no files or index.

| Failure | Effect |
|---|---|
| No majority or no repository for 30 s; a deleted index | The snapshot fails. |
| A disk hangs for 30 s | The job continues on other replicas, or fails. |
| A damaged file, under 72 MiB of disk, [too little heap](memory.md), or a majority down for `cluster.repair_delay` | The restore fails. |
| A damaged summary | The snapshot is listed as `FAILED`, named by its `uuid`. |
| A damaged content list | It cannot be restored, and older files stay until it is deleted. |
| Another cluster deletes snapshots | Running ones keep their files, unless idle for a day. |

## Measured

One node with 295 MB from `kavra bench small --listings 300000`, without rate limits, on 9 shared cores and one disk of an AMD EPYC virtual machine. Three alternating runs:

| Repository | Snapshot, s | Restore, s |
|---|---|---|
| `fs` | 0.77, 0.39, 0.39 | 1.17, 0.75, 0.66 |
| `s3`, SeaweedFS on loopback | 2.27, 1.61, 1.58 | 0.95, 0.75, 0.71 |

At the default rate and 60% load, an `fs` snapshot [did not change p99](../snapshots.md#speed) in three paired runs; two other runs had write p99 of 52 and 64 ms.
