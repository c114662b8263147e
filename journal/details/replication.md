# Replication and transport

As of release 0.4.0. [The manual](../../docs/README.md) has the summary.

Each shard, and the cluster map, is a replicated group: a Raft log and a state machine on each of its
replicas. This page covers the modules `transport` and `replication`.

## Settings

| Key | Default | Meaning |
|---|---|---|
| `replication.read_barrier` | `leaderless` | `read_index` asks the leader instead, so searches stall during elections. It is there [for comparison](#cost). |
| `replication.copy_mb_per_second` | `200` | The limit on all file downloads of a node, for moves and new replicas. Nodes of one host that copy search replicas share it. |

| Fixed value | |
|---|---|
| Heartbeat interval | 200 ms |
| Election timeout | 0.6 s for the first follower, and 0.16 s more for each further one; 0.8 to 1.6 s if no leader is known. It doubles after each failed election, up to 16 times. |
| A leader without a majority | refuses writes after 0.8 s, and steps down after 1.6 s |
| Largest log entry | 16 MiB |
| Checkpoint | after 256 MiB or 200,000 entries of log, or after 4 MiB and 10 idle seconds. It waits up to 30 s and 128 MiB for a large write buffer to be flushed. |
| Log kept before a checkpoint | 32 MiB, and everything after a checkpoint that a peer is copying |
| Log that each voter keeps for a replica that lacks it | up to 1 GiB in all, or half of the free space |
| Lag at which a running voter slows the leader | 128 MiB |
| Disk reserve | 64 MiB |

## Writes

1. The leader sends an entry to the followers while it syncs its own copy.
2. The entry is committed once a majority has synced it. After its own sync, the leader sends a *conditional commit* to each voter whose copy would complete a majority.
   That voter commits the entry when it has synced it. Otherwise, and below feature version 6, the leader announces the commit at once.
3. Each replica applies the entry, publishes a snapshot, and reports its applied index to the leader.
4. The leader acknowledges when a majority has applied the entry (I2).

A follower can therefore report an entry, restart, and get a read index before that entry. The leader does not count such a follower's reports up to the
highest conditional commit at the time of the read index. If it needs them, it appends a record without effect.

An append fails in one of two ways (I4). It is *refused* if it never reached the log: the node is not
the leader, has lost its majority, has 64 MiB or 4,096 entries in flight, or lacks the [disk reserve](#disk-faults). Its
outcome is *unknown* if the leader changed, or 10 s passed, before the acknowledgement.

| Situation | Behaviour |
|---|---|
| A coordinator cannot reach the leader | It sends its writes through a follower that can, and tries the direct link every second. |
| Three of the last 64 heartbeats to every follower were delayed by 200 ms | The leader assumes that it loses packets and hands over, at most once in 2 minutes. Heartbeats behind 256 KiB of entries do not count. |
| A voter's node is cold, slow or stopping, its disk is almost full, or it stalled in the last 10 s | It reports itself unfit to lead, and a transfer to it is refused. A leader that cannot continue and has no fit follower hands over to any that has disk space. |
| The leader's node has lost 15% of its CPU time for 20 s, and a healthy voter with half a spare core that leads fewer shards at most half as much for 6 s | The leader hands over to that voter. |
| Heartbeats queue behind large entries | The leader sends keep-alives on the control connection, which also carries votes. They prevent elections for up to 10 s without a response. |
| A running voter is 128 MiB behind | Writes queue on the leader, and proceed at 90% of that voter's speed. A voter that applies nothing for 1 s is ignored. |
| The same, while the leader's node serves no searches | From feature version 6, only what the voter has not *stored* counts, while its log is under 16 GiB and 1 GiB less than its free space. If another voter fails meanwhile, writes stop until this one has caught up. |
| A voter has over 64 committed entries to apply | It is unfit to lead, and hands over if it wins an election 256 entries behind a follower. While it has that disk space, its full write buffer pauses only itself. |
| A search replica is slow, its write buffer is full, or its columns are 50% past [their limit](memory.md) | It falls behind, and reads go to other replicas. For its columns it copies a newer checkpoint each minute, so it resumes after deletes. |

Search replicas are Raft learners. The cluster map names them; the log does not. They receive only committed entries,
and sync their log once for each heartbeat.

## The read barrier

Before a replica serves a read, it asks enough voters to make a majority with itself for their applied
index, and waits until it has applied the highest. Two majorities share a voter, so it then has every
acknowledged write (I5). No leader and no clock is involved.

| Situation | Behaviour |
|---|---|
| The replica is a search replica | It does not count itself, and so asks two of three voters. Under load its rounds are 3 to 9 ms apart, to spare them. |
| Light load | Each read starts a round at once. |
| Heavy load | Rounds are up to 3 ms apart, as the queue of searches or the round trip grows. Waiting reads share one, and groups share one message to each peer. |
| The median answer takes over 1 ms | A voter asks all its peers at once, but one whose median is over twice that of the preferred peer only in every eighth round. An answer also serves the earlier rounds that lack one from that peer. |
| A peer fails, or is slower than four times the median answer (at least 4 ms) | The other voters are asked. |
| The replica is behind a peer, and the leader is silent | It copies the committed entries from that peer. |
| The replica is behind a peer and applies nothing for 40 ms, or is over 32 entries behind with several rounds open | The barrier fails, and the coordinator reads another replica. |
| No majority answers within 1 s | The barrier fails. |
| The replica has just been opened | It neither serves nor answers until it has applied a read index that the leader confirmed with a majority. |
| The voters change during a round | The round starts again. |

A write that is not yet acknowledged may be seen by one read and not by the next.

## Changing voters

| Step | Log |
|---|---|
| 1. The new node copies the log, or a checkpoint and the rest of the log. It does not count yet. | |
| 2. It becomes a voter of the Raft log. | Configuration |
| 3. Acknowledgements and barriers switch to the new voters. | `Voters` |
| 4. A majority of the old voters has applied step 3. | `VotersConfirmed` |
| 5. The old node leaves the Raft log. If it leads, it hands over first. | Configuration |

An old node that a new disk has superseded leaves the Raft log before step 1, so that the group also survives the loss of the new node.
It still counts among the voters, so the leader refuses writes while no majority of those reports, even if the log has one.
Any other old node may return, and stays until step 5. If both it and the new node are down between steps 2 and 5, a group of three waits for either.

A new leader resumes from these records. Each change has a number, and the first `Voters` record with
that number decides it, so a change can be abandoned safely while its request is still in flight.
Step 3 waits until a majority of the new voters is current. The controller abandons a change whose new node is lost, draining or
short of space, or that makes no progress for `cluster.repair_delay` (at least 10 s). It then tries the next planned node.
If every planned node has failed, another active node holds the copy meanwhile, from a zone with the fewest voters. The planned node is tried
again about 10 s after each failure or, if it has lost the disk reserve, once it has 128 MiB free. Moves into and out of the shard
continue, and `rebalancing` stays true. If every node has failed, they are tried in turn, and planned moves out of the shard start.

## Checkpoints and file copies

A replica restarts from its last checkpoint and replays the log. It copies a peer's checkpoint when the
leader no longer has the entries it needs, or when it lacks the files of a partition that an entry
imports.

After an upgrade, a replica that is new or was behind may also copy one, instead of
[replaying entries of the earlier release](../bug-lagging-replica-replays-by-wrong-rules.md).

Checkpoints and partition moves use one file transfer. The receiver pulls 256 KiB chunks, each with a
CRC-32C. To resume, it sends the checksum of each chunk that it already has, and the source sends only
those that differ. It writes the others again, in case an earlier fsync failed.

Nodes that copy the same files at the same time divide the chunks and pass them to each other, so the source sends the files about once.
They proceed at the speed of the slowest. If one fails, the others read its share from the source.

A node keeps 768 KiB of requests in flight to a source, so a round trip of 10 ms limits its share to 75 MB a second.
When under 8% of memory is free, copies and checksum passes drop their pages from the page cache, so that searched data stays there.

A copy starts only if it fits beside the running ones, and leaves a tenth of its size and 64 MiB free. One under 64 MiB must leave its own size. A [move](partitions.md#limits) leaves more.
The source retains the files of a checkpoint for 20 s after a copy, but frees them at once if the copy does not fit.
If a checkpoint does not fit beside the outdated replica,
that replica is removed from its group, deleted and added again.

## Disk faults

| Fault | Effect |
|---|---|
| Less than 64 MiB free on the leader | It hands over to a voter that has space. |
| No running majority of voters has 64 MiB free | Writes and incoming moves are refused until space is freed. Searches, deletes, index deletions and joins continue, down to 2 MiB. |
| Less free than the node's write buffers, its columns and 32 MiB | As with under 64 MiB, so that the next checkpoints still fit. Once they would leave under 16 MiB, a replica writes one after each 4 MiB of log. A segment or checkpoint file that would leave under 8 MiB, or under its own size if that is less, fails and is tried again. |
| Less than 16 MiB free on a follower, or less than 64 MiB while its columns are 25% past [their limit](memory.md) | It gets no entries while a majority does without it, and health turns yellow. Otherwise it takes a backlog only down to 8 MiB; deletes then wait, and searches continue. A node under 64 MiB does not become a voter. |
| A node lacks the reserve for 30 polls (30 to 150 s), and one of its copies lags or does not open | Another active node with space, if there is one, holds that copy until the first has 128 MiB free. Current copies stay. |
| A write or fsync fails | The replica stops without acknowledging anything more, and the others elect a leader. The node opens it again every few seconds. Recovery writes the unconfirmed end of the log again, because the kernel may have marked those pages clean. |
| A write torn by a crash | It was never acknowledged, and is dropped. |
| The disk or the writer thread hangs for 1.6 to 2.4 s | A leader hands over, and a follower's full write buffer no longer stops writes. Health is yellow. |
| Flushes fail, or a write of a segment or checkpoint hangs for 5 s, and the node's write buffer is full | Health is yellow, and a leader hands over. Writes continue if the other voters are a majority, and get 429 otherwise. |
| A damaged, shortened, rolled-back or missing log file, or five failed reads in a row | The log does not open. The controller removes the replica from its group, and adds it again once the node has deleted it (I11). |
| A damaged segment or checkpoint file | The replica stops, and copies a peer's checkpoint. It keeps its log and its vote, so one intact copy suffices. The damaged files stay until the new ones are verified. The copy must include every partition that was moved in or restored, unless that is uncommitted and a replica still has its files. If the disk cannot hold both, the replica is removed from its group and added again. |
| A copied checkpoint is damaged | It is not installed, and the next peer is asked. The source verifies its own files, and stops if they are damaged. |

After a crash, damage to the very last write cannot be told from a torn write. That entry is dropped,
and fetched again from the other voters. If it was committed over a second before the crash, the log counts as shortened.

## Transport

Nodes talk over one TCP port, with mutual TLS 1.3 if `security.directory` is set. Any certificate that
the cluster's authority has signed is accepted.

- A connection opens on first use. There is one for each peer and lane: searches and control messages,
  applied indexes, writes and log entries, file copies. A node of 8 or more cores serves the second and the third on a thread each,
  which never polls at intervals.
- The handshake carries both node ids and their ranges of [feature versions](../../docs/internals/feature-versions.md). Nothing is sent to a node with another
  id, so a node that returns with an empty disk never gets its predecessor's messages.
- Everything queued between two turns of the event loop leaves in one write.
- A connection queues at most 32 MiB, or an equal share once the node's queues hold a quarter of its heap size. Beyond that, a request fails as not delivered.
- Host names are resolved on an I/O thread at each connection attempt, so a slow resolver delays other
  traffic. Prefer addresses or a local cache.
- On Linux, data that stays unacknowledged for 3 s closes the connection, so that traffic resumes
  promptly after a network cut.

## Cost

Three members in one process on 4 cores of an AMD EPYC virtual machine, with loopback sockets and real
fsyncs. CPU time is the sum over all three. Ranges cover three runs.

```sh
bin/test --long ReplicationCostTest
bin/test --long ReplicationCostTest -Dkavra.read.barrier=READ_INDEX
```

At 500 entries a second, a 300-byte entry costs 0.9 to 1.2 ms of CPU and is acknowledged in a median of 0.9 to 1.0 ms.
A 32 KB entry costs 1.3 to 1.7 ms.

At 30,000 reads a second, the leaderless barrier costs 7 to 10 µs of CPU a read and has a median
latency of 0.8 to 1.1 ms. The read index costs 38 to 43 µs, with 0.4 ms.

After the leader of three one-core nodes was killed or paused, the slowest write took 0.82 to 0.94 s in four runs
(`kavra bench small --listings 200000 --rate 500 --fault kill`, and `pause`).

| With the leader paused, at 400 searches a second on three one-core nodes | `leaderless` | `read_index` |
|---|---|---|
| Search p99 in the worst 5 s | 12 to 16 ms | 1.7 to 1.8 s |
| Slowest write | 0.7 to 0.9 s | 0.9 to 1.1 s |

Serving 50,000 requests a second, of 300 bytes with 500-byte responses, costs the transport 8.0 to 8.3 µs
of CPU for each when they are sent one by one, 5.3 to 5.7 µs in bursts of 10, and 1.8 to 2.0 µs in bursts
of 50 (`bin/test --long TransportCostTest`).
