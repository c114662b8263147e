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

Three nodes with 2 cores each and 1M listings (one shard, 1.04 to 1.15 GB). The nodes and the repository shared one disk of an
AMD EPYC virtual machine, and other work shared that disk and those cores. The main job ran at 1,956 searches a second, 60% of the
3,261 that it sustained there. A quiet machine has a higher peak, and was not measured.
The figures predate release 0.3.0, so those of later snapshots omit the verification of shared files, which reads them at up to `200mb` a second by default.

    bin/kavra cluster start --dir D --cores 0-5 --heap 3g --set path.repo=R
    bin/kavra bench small --url URLS --dir D --load-cores 6-8 --listings 1000000 --rate 1956 --seconds 26

| During the main job | Search p99, ms | Write p99, ms |
|---|---|---|
| No snapshot, three runs | 13, 19, 14 | 32, 36, 23 |
| A first snapshot, three runs alternating with those | 14, 17, 11 | 37, 35, 28 |
| A first snapshot, one separate run | 19 | **64** |
| A later snapshot, then a restore of one copy, one separate run | 29 | **52** |

| Operation | Time | Speed | Limit |
|---|---|---|---|
| First snapshot | 26 to 29 s | 40 to 41 MB/s | 42 MB/s (`40mb`) |
| The next, after under a minute of the main job | 1.5 s | Copies 7% of the bytes | |
| The next, with no change | 0.1 s | Copies nothing | |
| Restore of three copies, until searchable | 6.5 s | 164 MB/s on each node | 210 MB/s (`200mb`) |
| Snapshot; restore of one copy, both without a limit | 4.1 s; 4.4 s | 262; 243 MB/s | `dd bs=8M oflag=dsync` wrote 246 and 417 MB/s |

The machine's load average was 80 to 125 on 24 cores.
The first two runs with a snapshot missed the write limit, at 64 and 52 ms, after a run without one at 24 ms; the load rose
from about 70 to 117 between them. Six alternating runs then showed no difference in latency, and about 0.2 more cores.
Not measured: a quiet machine, a network file system, and a shard that does not fit in the page cache.

## A restore beside a voter change

`Restore` lacks the check of `Import` that a majority of the current voters has the files. By reading, it needs none. The controller sends it within 5 s of finding that majority, and voters change one at
a time, so a voter with the files remains, and the others copy its checkpoint. If none remained, the restore would fail at its timeout. An unopened index has no acknowledged write to lose, unlike the target of a move. `RestoreScenarioTest.restoreEntryThatFollowsAVoterChangeReachesEveryCopy` replaces one damaged voter before the entry.
