# Snapshots

One request could delete every index, and nothing could bring them back.

## The unit of a snapshot

| Option | Verdict |
|---|---|
| Documents, read by search | Restores anywhere, but at the speed of indexing (26,500 listings a second on the test cluster, against 150,000 for files), and is not incremental. |
| One export for each partition | Restores straight into any layout. But partitions share segments, so each export rewrites them, and no file survives to the next snapshot. |
| One checkpoint for each shard | Chosen. It is hard links, and segment files have stable ids. A restore creates as many shards as were stored, and the planner resizes afterwards as it does for any index. |

Only the last was built.

## Each partition once, without stopping moves

Pausing moves would tie a backup to a rebalancing of hours. Instead each checkpoint follows a read barrier and says which
partitions it owns. Any owner has every earlier write, so the snapshot takes each partition from the newest one, and captures
a shard again if a partition was between two. A fenced copy does not count, because its target may have taken writes already.
Generations that open later hold only later ids, and are left out.

## The repository

| Option | Verdict |
|---|---|
| A directory of hard links for each snapshot | No garbage collection, but SMB and object-store mounts have no links, and a plain copy of the repository multiplies it. |
| Blobs named by content | A paused former controller could delete a blob that a new snapshot has since decided to share. |
| Blobs named by uploader and key, shared only through finished snapshots | Chosen. A blob that is unused once is never used again, so collection needs no lock. |

A job is in the cluster map, so a new controller repeats it, and finds the blobs that have arrived.

## What the tests found

- A capture was one request with a two-minute timeout, so one lost message stalled the snapshot for that long (seed 0 of
  `SnapshotRun`). It is now repeated every 10 s, and joins the checkpoint in progress.
- 300 seeds of `SnapshotRun` pass. `SnapshotFaultIT` restored all 25 snapshots that were left after each kind of fault, 232
  moves and 43 rollovers.

## Speed

[docs/operations/snapshots.md](../docs/operations/snapshots.md#measured) has the figures. The machine's load average was 80 to 125 on 24 cores.
The first two runs with a snapshot missed the write limit, at 64 and 52 ms, after a run without one at 24 ms; the load rose
from about 70 to 117 between them. Six alternating runs then showed no difference in latency, and about 0.2 more cores.
Not measured: a quiet machine, a network file system, and a shard that does not fit in the page cache.
