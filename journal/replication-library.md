# Replication library

## Problem

Every shard and the cluster map need a consensus log. Losing an acknowledged write is the worst failure
there is, so the starting design chose a library, and allowed replacing it only if it was the reason that
a target was missed.

## First comparison

Three JVMs, real fsyncs, one group, before any of this project's code existed.

| | Ratis 3.3.0 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| Commit p50 / p99, ms | 2.9 / 4.5 | 2.5 / 6.7 | 2.3 / 3.7 |
| CPU µs an entry at saturation, 300 B / 32 KB | 648 / 1,630 | 39 / 2,293 | 10 / 1,139 |
| Faults | 118 kills and pauses, nothing lost | not run | lost acknowledged writes in 27 of 11,219 simulated runs |

MicroRaft was unsafe, and SOFAJRaft brought 73 MB of dependencies for little gain at our entry sizes.
Ratis was chosen, behind the interface `ReplicatedLog`.

## The Ratis adapter

It runs over our transport instead of gRPC. That saves a port and a second TLS setup, addresses peers by
node id, and rejects messages for a former id. gRPC was not measured in this harness. Reading the 3.3.0
sources changed the adapter in these ways:

| Finding | Consequence |
|---|---|
| Its ReadIndex skips the heartbeat round when the commit index is one that it has confirmed before (`ReadIndexHeartbeats.addAppendEntriesListener`), so a deposed leader can answer | The adapter asks a majority for their terms itself |
| `AwaitForSignal` loses a signal that comes before the wait | Our own appender, on a semaphore. It also sends a new commit index at once. |
| `NotLeaderException` does not say whether the entry was appended | A flag set in `preAppendTransaction`, which also checks the term |
| No directory fsync for new segments or the vote file; recovered entries count as flushed | The adapter adds those fsyncs |
| The write buffer must hold the largest entry | 16 MiB of direct memory for each group |
| Stored groups start with the server | One server for each group, so that a rolled-back disk stays silent |

## A second log

The simulation needs a log with no threads. A model that simply elects a leader and commits entries would
have been shorter, but could not show one-way cuts, stale candidates or an emptied disk that votes. So the
simulated log became a real Raft on the `Transport` and `SerialExecutor` interfaces. With a file format it
could run in production too, and one contract suite runs against both.

It has no thread of its own: messages are handled under a lock on the thread that delivers them, and only
the fsync is handed off. It uses pre-votes and one-at-a-time voter changes.

## Measurements

Three members in one process on 4 cores, 500 entries a second, alternating runs, CPU for all three. Other
jobs shared the disk, which is why p99 varies so much for both.

| | Ratis | Built-in |
|---|---|---|
| CPU, 300 B, µs | 2,405 / 2,025 / 2,035 | 1,190 / 920 / 1,095 |
| CPU, 32 KB, µs | 3,395 / 3,350 / 3,010 | 1,665 / 1,485 / 1,320 |
| Quorum-applied p50, 300 B, ms | 1.51 / 2.19 / 1.46 | 0.99 / 0.99 / 0.92 |
| p99, 32 KB, ms | 12 / 111 / 46 | 6 / 129 / 42 |

Idle node processes with the launcher's defaults, for each node. One run each.

| | Ratis | Built-in |
|---|---|---|
| 12 nodes, 1 index: most threads, mean CPU, mean RSS | 40, 1.4%, 159 MB | 22, 1.0%, 120 MB |
| 12 nodes, 5 indices | 82, 3.3%, 230 MB | 27, 2.2%, 122 MB |
| 160 nodes, 1 index, the nodes with most groups | 55, 4% | 28, 0.8% |

The main job on 3 nodes and 6 cores at 3,000 searches a second, one run each: the log's own threads took
0.26 cores with Ratis and 0.05 with the built-in log, whose remaining work is inside the transport's 0.31
cores (0.36 with Ratis). Median write latency was 10.4 and 6.5 ms. At 6,000 searches a second, with entries
spaced out, it was 0.31 and 0.10 cores (the latter includes checkpoint files), and 13.6 and 8.8 ms. The nodes'
total CPU time differed by less than the noise between runs, so the main job alone would not have justified the change.

## Decision

The limits for an idle node are 50 threads and 2% of a core, and Ratis misses both at 160 nodes. Its pools
are already at size 1. What is left for each group is not configurable: a log worker, a cache evictor, a
follower or leader thread, an appender for each follower, and an updater that polls every 100 ms. One
shared server would save the pause monitor (14% of idle CPU in the 5-index profile) and two threads for
each group after the first, which is not enough for the CPU limit, so it was not built.

The built-in log is the default since the commit after `a99344b`. The case against it is its age. The case
for it, besides cost, is that the simulation now runs the log that ships, down to its files, which it could
never do for Ratis. `replication.log=ratis` remains for operators who weigh that differently.

## What the built-in log does differently

- **A joiner is admitted once.** A member that starts empty ignores everything except a leader that is
  adding it, until it has caught up. This was meant for a remote case, a stale candidate collecting the vote
  of a node that had been removed, deleted and added again. It then turned two real bugs in voter changes
  (simulation.md) into a stuck shard instead of a voter with amnesia.
- **Torn write or corruption?** Each fsync also rewrites the segment's header with the length that the
  *previous* fsync covered. A bad record before that length is corruption. Scanning ahead for a valid record
  was the alternative, and misses a file that was cut short.
- **A checkpoint can know more than the leader.** A follower that installs a checkpoint may learn of commits
  that its current, deposed leader lacks. The usual shortcut, that everything up to the commit index matches
  any leader, is then wrong. Responses carry the term of the matched entry, and the leader checks it.

## What is left

An entry costs about 1 ms of CPU however small it is: eight messages and three fsyncs, each of which wakes
one or two threads. The remedy is fewer, larger entries, which is the write batcher's job.
