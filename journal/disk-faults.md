# Damaged and hung disks

## The problem

Three faults passed every test of release 0.1.0 (a4a4688):

| Fault | What happened |
|---|---|
| One inverted byte in the leader's checkpoint, and a follower that needs a copy | The follower installed the damage, blamed its own disk and gave up its identity, repeatedly. |
| A follower's last log entry is damaged in a crash | Recovery dropped it as a torn write. The leader never went below `matchIndex`, so the follower never caught up. |
| The leader's disk hangs | Heartbeats need no disk, so nobody was elected. Writes got 429 once 64 MiB or the write buffer had filled. |

The tests used SIGKILL, which keeps unsynced writes, and damaged files only on a stopped node.

## Repairing one replica

| Option | For | Against |
|---|---|---|
| Give up the node's identity (0.1.0) | One mechanism | Copies every replica of the node for one byte. |
| Remove the replica from its group, delete it, add it again | Uses the voter change that the simulation already checks | Needs the controller and an intact majority. |
| Replace the checkpoint of the closed replica, and keep its log and vote | Needs one intact peer and no leader | Only for an intact log |
| Let a voter with a lost log catch up in place, not voting meanwhile | No controller | With a lost vote and five voters, a deposed leader can commit with its help. Not built. |

Checkpoint damage uses the third option and log damage the second. There is no marker file: a stopped replica is
opened again, and opening verifies every file. Damage to a file that no checkpoint holds is repaired by that alone.

A source that is told of a damaged copy verifies its files before it stops. Stopping at once would let one receiver
with a bad disk stop every healthy replica in turn.

The peer's checkpoint must reach the start of the local log, which is read from the log's file names. Without that
bound, a lagging peer's checkpoint would turn checkpoint damage into a lost log.

## A hung disk

Stopping a replica whose fsync takes over 2 s was rejected: one slow moment of a shared disk would close every replica.
A stalled leader hands over instead, and only to a follower that has not stalled for 10 s.

Handing over is not enough. The hung node's write buffer fills, and a follower's full buffer makes the leader refuse
writes, so a stalled follower reports no backlog and stops applying. And if the buffer was full before the disk hung, no
append shows the hang, so a replica with a backlog probes its disk once a second. A writer thread that is blocked in a
page fault is detected by a task that must pass through its queue.

Not covered: a hang of the engine's files alone, while the log's disk and the writer thread work.

## Injecting the faults

| Option | Outcome |
|---|---|
| FUSE or a device mapper target | Not tried: needs privileges. |
| A preloaded C library | Not tried: needs a compiler, and serves no test inside one process. |
| A `java.nio` file system provider, on Lucene's filter classes | Chosen. The same class wraps a directory in a unit test, and is the default provider of a node process, also of an old build. |

`FaultyDisk` keeps the durable content of each modified page. A failed fsync marks the pages clean, as Linux does.
The first run of the fault test on it failed in the harness: `Path.toFile` throws for the wrapped paths, so no
segment could be written.

## Results

| Test | Nodes of a4a4688 | Now |
|---|---|---|
| `DiskFaultIT`, damaged checkpoint on the leader | Fails: superseded members, not green after 2 minutes | Passes |
| `DiskFaultIT`, damaged last entry | Fails: not green after 2 minutes | Passes |
| `DiskFaultIT`, hung disk | Fails: the same leader after 1 minute | Passes |

The old nodes ran with `-Dfaults.node.classpath`.

With the leader's disk blocked during a bulk load that kept the write buffers full, the longest time without an accepted
bulk was 3.0, 3.1 and 4.3 s. In the third run that node had handed over a minute earlier, and so waited longer.

## What the long fault test found

One seed (1799385434903) ran three times with the file faults and changing replica counts, on five nodes of an overloaded
machine. Each run failed in another way, and the code was changed before the next.

| Run | Finding | Change |
|---|---|---|
| 1 | Two reads of a one-shard index were empty shortly after a full restart. | The likely cause was a backoff that ended on the timer thread, and briefly left a read with no claim (454f9bd). A script of 9 full restarts did not reproduce it; runs 2 and 3 had no such answer. |
| 2 | 4,939 searches got `NoClassDefFoundError` for the postings classes. | Their static initializer polls for cancellation. `CurrentTask` no longer throws inside one. |
| 3 | No wrong answer in 31 faults, but health stayed yellow for over 2 minutes. | A draining shard's lost voter was not replaced while its partitions moved away. It now is. |

A fourth run (dde17534) passed: 40 faults, 379,000 writes and 51,000 reads.

## An error is not damage

Until a target's next checkpoint, a downloaded export is its only copy of a moved partition. A download that failed to load with any
I/O error was deleted as damaged. But loading creates links, and after an upgrade converts files, so a full disk at a restart deleted intact data.
With one copy, or equally full disks, that lost the partition. Reading the code found it; the simulation's engine loads without writing.

Now the files' checksums decide. An intact download that does not load fails the opening of the replica, which is retried. A damaged one is deleted only
while its source still offers it. `ioErrorAtARestartKeepsTheOnlyFilesOfAMovedPartition` failed before.
