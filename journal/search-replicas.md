# Search replicas

## The problem

With 2M listings, 3 nodes of 2 cores served 8,300 searches a second, and 12 nodes served 9,200: growth made four
shards, and a search of four small shards costs far more than a search of one. Six voters served 7,700.

## Where the learners are recorded

| Option | Outcome |
|---|---|
| In the log's configuration, as in etcd | Rejected: a format change and a commit for each change, for members that no majority counts. |
| A learner subscribes to the leader | Rejected: after each change of leader, the learners would be stale until they noticed. |
| In the cluster map, which every replica passes to its log | Chosen. An outdated list only delays a learner. |

A learner gets an entry only with its commit index, which is one message and not two. It syncs once for each heartbeat,
and reports progress once a second. These three were not measured apart. It is admitted to vote only by a voter change.

## The default layout

[copies-or-partitions.md](copies-or-partitions.md) replaces the choice below. [growth.md](growth.md) has the later runs.

| Option | Outcome |
|---|---|
| Always move partitions | No gain in searches for a small index. |
| Keep as few shards as the size allows | Rejected: a new index on many nodes would be loaded into one shard and then split, or merged while it loads. |
| Give copies to nodes that join, while a group holds 256 MB to 4 GB | Chosen. Both bounds are judgement, not measurement. |

The upper bound counts all indices, so that adding nodes still relieves disks that many small indices have filled.

## Results

`kavra bench small`, 2M listings, default layout, nodes of 2 cores with 3 GB heaps, two updates a search. One run each.

| | 3 nodes | 12 nodes, 12 copies |
|---|---|---|
| One idle 32-core machine (0f20e15), highest rate held for 20 s | 4,831 | 17,213 |
| The same, held for 5 s | 5,964 | 19,125 |
| Separate virtual machines behind a user-space tunnel, before learners spaced their rounds | 3,000 held for 8 s, and 4,000 missed | 7,000 missed, with a p99 of 59 to 77 ms and a write p99 of 95 to 113 ms |

**The ratio of 3.6 on one machine is probably too high.** The three nodes were measured first, from 40 s after the bulk load,
when merges may still have run. Against the 8,300 of release 0.1.0, which had an easier generator, it is 2.1.

On separate machines each node spent about a third of its CPU time in the kernel, and the voters most: they answered two
questions for each round of nine learners. Learners now space their rounds by 3 to 9 ms. The run on one machine includes
that change; its gain by itself was not measured, nor was it run on separate machines.

Every copy applies every update. At about 17,000 searches a second, a learner spent 0.7 of its 2 cores on searches and 0.7 on
applying, flushing and merging, which bounds what further copies can give.

While nine nodes joined at 60% of the first peak, the worst search p99 of a 5 s window was 23 ms, and no request failed.

## Nine search replicas on one leader

The layout of 13 shards with 12 copies gives a leader 23,000 updates a second. Its rates are calculated from 63 bytes an update, as measured in a log of the main job.

| The leader sends each second | Messages | MB |
|---|---|---|
| Entries, to 11 replicas, and conditional commits | 1,300 | 16 |
| Replies to batches: directly, or [through aggregators](write-aggregation.md) | 3,000, or 300 | 0.3 |
| Answers to barriers, and its own questions | At most 2,700 | |

That is within [what one node carries](cost-of-a-message.md), so followers do not forward the log, and it is not compressed.

A replica that catches up did not fit. It was sent 1 MiB at a time for as long as it stored them, which is several times what it can apply, and a copy of five minutes leaves 440 MB to read.
`CatchUpPacer` now sends such reads in messages of 128 KiB, at 1.25 times the log's rate plus a share of 16 MiB a second. A fixed rate would never end under a bulk load. Voters and joiners are not paced, because a majority may wait for them.
This was found by calculation, and is tested in simulated time only.

On a shard of 1.5M listings at that rate, an update took 4.8 µs on the writer thread, 2.7 in flushes and merges, and 1.0 in the log, with no part over 0.6 on the writer.
The 50 µs of the full-size run were mostly the messages and fixed costs of entries with 58 updates, and an entry has 230 here.
