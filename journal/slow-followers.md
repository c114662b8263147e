# Slow followers and log retention

## The problem

In a bulk load on three 4-core machines, one healthy follower was slower than the other two. A majority does not wait,
and the leader kept 32 MiB of log before its checkpoint, so after 90 s the follower needed a copy of the whole shard. It
stayed 35% behind. With a 12 GB shard on a 24 GB disk, the copy does not fit beside the old replica.

## Options

| Option | Outcome |
|---|---|
| Keep more log | Needed for restarts, but a slower follower passes any limit. The leader keeps up to 1 GiB, and only for a replica that lacks it. |
| Stop writes while a voter is more than a limit behind | Rejected: a voter that returns after a minute would stop writes until it has caught up. |
| Give the leader credit for each byte that the lagging voter applies | Chosen, at 0.9 bytes a byte beyond 128 MiB. Writes below that voter's speed never wait. |
| Reuse the follower's segment files in a copy | Rejected: replicas merge independently, and share no files. |
| Delete the outdated replica before the copy | Chosen when the copy does not fit, through a voter change, so that a majority holds the data first. |

## Result

25M listings of 340 bytes, three 4-core virtual machines with 24 GB of free disk and 7 GB heaps, one run. The first two
mechanisms were not measured apart.

| | Leader | Faster follower | Slower follower |
|---|---|---|---|
| Largest log | 295 MB | 294 MB | 1,662 MB |
| Largest data directory during the load | 9.1 GB | 8.8 GB | 10.6 GB |
| Checkpoint copies | | 0 | 0 |

The load ran at 86,000 listings a second. The slower follower's log was large because its checkpoints fell behind, or
so its size suggests; that was not traced. Health turned yellow for a few seconds at a time.

| The 8.5 GB shard afterwards, without traffic | Start to green |
|---|---|
| After SIGTERM | 16 s |
| After SIGKILL, with the page cache dropped before the kill | 31 s |
| With an emptied disk | About 210 s, at 43 MB/s through a user-space tunnel |

## A change of leader

One follower of the [full-size run](full-size.md#what-went-wrong) still fell out of the log. Its logs were not kept, so the cause is
inferred: a voter may lag by 128 MiB, but only the leader kept that much. The other follower kept 32 MiB before its checkpoint, and
had nothing to send if it became the leader. The leader now tells every voter the first entry that some member lacks.
`GroupReplicaTest.nextLeaderHasTheEntriesThatAnAbsentFollowerLacks` has the sequence.

## A follower that lags waited for its own fsyncs

In the full-size load, the followers that set the pace had idle cores. Their writer threads should have applied far more than the 42,000 listings a second that they did:
in a profile of one node, the writer took 6 µs of CPU for a listing.

A follower that is over 4 MiB behind reads each entry from its log file, in two calls. Both took the lock that the log holds through each append and fsync, and a loading
follower syncs without a pause. So lagging made a follower slower, on a disk that merges kept busy. Reads now take a lock of their own, which only truncations share.
`LogStoreTest.readsEarlierEntriesWhileAWriteHangs` has the case. We found this by reading the code. Stacks of a later load on 40 machines showed the writer blocked there.

| Other option | Outcome |
|---|---|
| Sum the heap accounts once for each 16 KiB, not three times for each document | Built. They were 15% of the writer's samples. |
| Prepare the next entry while the current one is applied | Not built. The writer spent 14% of its time preparing documents, and 23% waiting for the token stages on 5 busy cores. |

## A slow follower applies later

That load, of 500M listings in 13 shards, still ran at 42,000 listings a second for each shard, with 61% of the cores idle. Batches waited 72 ms on one leader, and 1 to 2 ms on most.
One of its followers had lost 4.2 of 8 cores to its host, and its writer thread got 0.3 of a core. A commit waited 4.6 s for that thread, and 2.5M documents were buffered.

The 4.6 s were a bug. Each run of entries scheduled the next, and each commit and tick started another such chain, so the queue grew for as long as the replica lagged.
Every finished flush waited in it. There is now one chain.

No change makes such a machine fast, so the leader must not wait for it.

| Option | Outcome |
|---|---|
| Let it fall out of the log, and copy a checkpoint | Rejected. The shard would have two copies meanwhile, a copy during a load is outdated when it ends, and it may not fit beside the old replica. |
| Let it store the log at full speed, and apply it later | Chosen. All three copies stay durable, and in a load the unapplied log takes about the space of the segments that it will become. |
| The same beside searches | Rejected. A write needs a majority that has *applied* it, so the loss of another voter stops writes until this one has caught up. A load can wait for minutes, and a shop cannot. |

The load then ends at the speed of each shard's faster two copies. The slow copy serves later, and health is yellow until then.

One shard on three nodes of 4, 4 and 2 cores, with 2M listings of 340 bytes from `kavra bench full-size`, in three alternating runs. Another cluster used the same disk. The new build, 200bfb62,
has all changes of this page, no warm-up during the load, and that day's changes to segments, so their gains were not measured apart.

| Seconds | Release 0.5.0 | 200bfb62 |
|---|---|---|
| Load | 52; 29; 28 | 18; 21; 26 |
| Load, catching up and merges | 82; 75; 65 | 71; 79; 70 |

The small node led in the runs of 52 and 26 s, as far as their ends show. The time until every copy has merged did not fall: the small node still does all of its work. The aim was a third.

## A slow leader

In a load on 40 machines, one of 13 shards ran at 40,000 listings a second for ten minutes. Its leader's machine took four times its followers' CPU time for the same entries, and lost almost none to its host,
so no rule moved the leadership. After a forced election the shard ran at 175,000.

| Signal | Verdict |
|---|---|
| Followers report a higher applied index than the leader's | Rejected. With a fixed number of entries in flight, a follower that is a tenth faster is just as far ahead. |
| Followers report their writer's time for each byte of the log | Chosen. All replicas apply the same entries, so it compares machines whatever the cause. It is one message in 5 s, and only under load. |

`SlowWriterTest` has the cases in simulated time. It has not run on real machines.
