# The cutover protocol

## Problem

A move takes from seconds to minutes, and the partition takes writes all the while. At the end exactly one shard must own it and hold every acknowledged write (I10), whichever leader crashes at whichever step, and requests should wait at most 100 ms.

## How the data travels

| Option | Why or why not |
|---|---|
| Write to both shards during the move | Two logs must agree on the order and the outcome of conditional writes, and a failed forward is a lost write. |
| Send every document through the target's log | Simple, but it analyses all text again. |
| Send the files through the target's log | No replica could ever lack them. But 10 GB would be written twice on each replica, ahead of client writes in the same log. |
| Copy the files beside the log, then log `Import` and stream the changes | Chosen. |

## What the source remembers

A new leader must resume the catch-up, so the set of changed ids cannot live only on the old leader. Scanning the partition for high `_seq_no` values would need no state, but needs a pass over millions of rows on each resume. Instead every replica of the source records `id -> _seq_no` from `BeginMove` on, and checkpoints it. The partition's own `_seq_no` counter is the position in the stream, on both sides. The target therefore has no move state apart from the phase: a batch applies if it starts exactly at the target's counter, which also rejects every delayed or duplicate batch.

The first sketch had a separate change counter and an incoming-move record on the target. Both went when it became clear that `_seq_no` already is that counter.

## A driver without state

The source's leader chooses each step from the target's last quorum-applied answer, and after any failure asks the target again. There is no recovery code, because recovery is the normal path. One trap: a new leader that sees `Fence` in its own state does not know that it is quorum-applied. It appends `Fence` again and waits for that result before it sends `Activate`.

## A replica that lacks the files

The starting design let such a replica fetch the export from a peer and keep applying other partitions meanwhile. That needs a second, partial state of a replica: writes to the partition cannot be applied without the documents, so they would have to be buffered without bound. And peers cannot keep exports for ever, so a checkpoint copy is needed as a fallback anyway. The fallback is now the only mechanism: applying `Import` without the files makes the replica install a peer's checkpoint. It costs a copy of the whole shard for a replica that was down for more than 5 s of a copy.

This has a deadlock that the code must exclude: if no replica has the files, all wait for each other. Two rules prevent it. The target's leader appends `Import` only if it has the files itself and a majority of the current voters do. And a complete download is deleted only when a durable checkpoint has decided its move, or the log has [superseded it](bug-move-keeps-superseded-downloads.md), because an `Import` from a deposed leader can arrive late.

## Bugs that the simulation found

- A move never ended when all voters of the target were replaced after `BeginMove` had logged their names (1 random seed in 900). Leader probes now ask the hosts in the cluster map too.
- A retry after a full disk reused the directory of the failed export, whose deletion was still running in the background, and the move never ended. Each attempt now has its own directory.

The scripted crashes at every step, and the scenarios from other systems' bugs, found nothing.

## Large documents

A change of over 8 MB, half a log entry, used to abort the move. Raising that limit to fit the largest write, 15 MB,
made the move hang instead: Smile encodes byte arrays in 7 bits, so the entry was a seventh larger than the size
checked, and the target refused it for ever. Byte arrays are now written raw. `PartitionMoveIT` covers both the
document that fits and the one that partial updates have grown too far.

## Catching up with a bulk load

One 128 KB batch for each round trip carried about 8,000 small listings a second, because it queued behind up to 3 MB of client writes.
[Four moves of the full-size run](full-size.md#what-went-wrong) never reached their fence.

| Option | Outcome |
|---|---|
| Several batches in flight | Rejected: a batch applies only at the target's exact position, so one reordered message discards those after it. |
| Always send larger batches | Rejected: a batch occupies both writer threads, and the last one is the cutover. |
| Fence after a time limit | Rejected: the partition's writes would wait for the whole backlog. |
| Batches grow to 1 MB while the source writes over half of what the target applies | Chosen |
| The source's writes wait unless the lag falls by a quarter of what the target applies | Chosen, as the guarantee. It delays the whole shard, because a write batch mixes partitions. |

## Measurements

`kavra bench partition` with one partition, 300 searches and 2,000 writes a second, and one manual move. All nodes and the load generator shared 8 cores and one disk, on a machine that other work also used. Each row is one run; no run gave a wrong answer. Latencies are of the whole run.

| Run | Size, copies | Move | Fenced | Search p99 | Worst search near the cutover | Errors |
|---|---|---|---|---|---|---|
| 1. First version, to nodes that had held no data | 1.8 GB, 3 | 18 s | 74 ms | 500 ms | 1,827 ms | 76 times 429 |
| 2. The same, moving back | 1.8 GB, 3 | 18 s | 24 ms | 49 ms | 348 ms | none |
| 3. With both changes below, to nodes that had held no data; load average 119 on 32 cores | 2.1 GB, 3 | 30 s | 159 ms | 127 ms | 446 ms | none |
| 4. The same code; the machine was out of page cache | 10.6 GB, 1 | about 150 s | 24 ms | 21 s | | most requests |
| 5. The same, moving back, with memory free | 10.6 GB, 1 | 68 s | 27 ms | 26 ms | 117 ms | none |

**The protocol was not what made the cutover slow.** In run 1 the fence lasted 74 ms, but searches stalled for four seconds afterwards. Run 2 separates the causes: its target had compiled search code and empty caches, and still showed 348 ms. So each replica of the target now replays the last 2,048 simple searches that its node coordinated on the hidden partition, before the fence. Run 3 had no 429 and a worst search of 446 ms in place of 1,827, on a busier machine. A node that has coordinated no search has nothing to replay. The source now sends the searches that it served instead, as real sub-requests; see [scale-bottlenecks.md](scale-bottlenecks.md), section 9.

**Catching up analysed text again.** The target stored each changed document whole, although 85% of changes touch only numbers, and 21,000 changes took about 6 s in run 1. The engine now compares the old and the new source, and updates the columns in place if nothing else differs. Run 3 applied 40,000 changes in about 5 s, and run 5 applied 105,000 in about 8 s. These runs differ in more than this change, so its gain alone is not known.

**Run 4 is a real limit.** The export and the download each pass 10 GB through the page cache. With under 20 GB left for all processes of the machine, the searched segments were evicted, and the writer thread waited for the disk on id lookups. The copy does not use direct I/O.

**Against the hardware.** In run 5 the copy took 51 s at the default throttle of 200 MiB/s. The disk wrote 996 MB/s with `dd`, which would allow 11 s. Loading the files took about 2 s, the warm-up about 6 s, and catching up 8 s. With three copies on that one disk (runs 1 to 3) the same throttle means 630 MB/s, and write p99 rose to between 170 and 280 ms, mostly during the copy; `replication.copy_mb_per_second` should be lowered where nodes share a disk.

In run 5 the fence took 27 ms, but the slowest write of the two seconds around the cutover took 164 ms, and 249 ms when the target loaded the files. [file-copies.md](file-copies.md) has the later runs with three copies on separate machines.
