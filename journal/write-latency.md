# Write latency: round trips, feeds and slow leaders

## Problem

At full size, writes alone had a p99 of 126 ms while 77% of the cores were idle. On one machine, a write p99 of 0.2 to 18 s ended most steps of the main job.
These are two different problems: too many steps in sequence, and a feed that was mistaken for a batch job.

## Steps in sequence

A write of release 0.5.0 made six hops: to the leader, the append, its response, the commit notice, the follower's report, and the reply. Before that it waited for the
entry in flight, which made four of those hops. A bulk takes the longest such wait of its shards, so it paid close to ten hops.

| Option | Outcome |
|---|---|
| Start small entries 5 to 10 ms apart, whatever is in flight | Built. It removes up to four hops. The number of entries is the same as on a fast network. |
| A follower commits once it and the leader have synced the entry | Built, from feature version 6. It removes two hops, and replaces the commit notice. |
| Send the append only after the leader's sync, so that no second message is needed | Rejected: the two syncs would run in sequence, and a leader's slow disk would stop the followers. |
| Acknowledge at the commit, and let the barrier ask for log positions | Rejected: a read would wait for uncommitted entries during an election. |
| Send a follower's applied position to the other follower at most every 25 ms | Rejected: it saves about 5% of a follower's packets, and weakens the detection of rollbacks. |
| Write to sockets from the calling thread | Not built. It would remove 4 of about 24 thread wake-ups, and needs access to a socket outside its event loop. |

In the simulation, with hops of 10 to 11 ms, an entry is acknowledged in 20 to 30 ms, against 40 to 52
(`GroupReplicaTest.acknowledgesAfterOneRoundTripFromFeatureVersion6`).

On 40 machines with 75,000 updates a second, a batch waited a mean of 2.8 ms on its leader and its entry took 5 ms, but 35 ms in a shard whose three machines were all slow.
The interval therefore grows to half of the entries' mean latency, up to 15 ms. Its gain was not measured alone.

The leader computes the condition: it counts the follower as if it had the leader's durable entries, under the current voters, and only for entries of its own term.
So the follower does what the leader would do on receiving its response, and Raft's argument is unchanged.

### What it broke

A restarted replica answers no barrier until it has applied a read index, which was past everything that it could have reported. A follower can now report an entry that its
leader has not committed, restart, and get an earlier read index. The leader would later count the old report.

Our first fix raised the read index to the highest conditional commit, and waited for its commit. That is safe, but on full disks the entry may never commit, and restarted
replicas would then serve no reads. So the read index is unchanged, and the leader ignores that follower's reports up to the conditional commit.

We also blamed that wait for a failure of `DiskSpaceScenarioTest`. Wrong: the previous commit failed 4 of 12 seeds too, because a node wrote its deletion reserve up to a second after it had joined.

## A feed is not a loader

A feed that sends one bulk every 20 ms passes 120 KB at about 20,000 updates a second. It then became a batch write, whose rate starts at 1,500 updates a second and falls whenever searches queue.

| How to tell them apart | Outcome |
|---|---|
| By the cost of one request | 2,000 updates of the main job cost as much as 500 new listings. |
| By the share of time that a request is pending | A feed with a latency of 20 ms is as busy as a loader with one connection. |
| By delaying requests, and watching whether they accumulate | `FeedRate` does that, and the feed has missed its latency by then. |
| Small updates only, within an allowance that is charged while searches are congested | Chosen. A re-import of whole documents never qualifies. A repricing exhausts the allowance in a fraction of a second of congestion. |

The price is that a repricing slower than the allowance is not paced, and a faster one congests searches once at its start, and again after 5, 25 and 105 s.

Three nodes of 4 cores, 500,000 listings, 10,000 searches and 20,000 updates a second for 15 s, in three alternating runs on a quiet machine. The new build, 93ec1e50, also has that day's
changes to searches, among them the live counts, for which the writer analyzes the old text of each changed listing.

| Write p50 / p99, ms | Release 0.5.0 | The new build |
|---|---|---|
| Bulks of 500 | 11 / 22; 10 / 20; 11 / 25 | 14 / 29; 14 / 35; 21 / 57 |
| Bulks of 2,000 | 40 / 72; 36 / 71; 46 / 123 | 35 / 66; 33 / 86; 47 / 104 |
| Bulks of 600, at 15,000 searches and 30,000 updates a second (200bfb62) | 14 / 31; 13 / 30; 13 / 33 | 17 / 44; 18 / 57; 14 / 38 |

So bulks of 500 and 600 became slower, and two of six runs missed 50 ms. We had expected the old pacer to delay the feed at these rates, and it did not; the seconds that it cost nearer
to the peak were not reproduced, so the allowance has no measured gain. The slowdown was not isolated. In a profile, subtracting old texts from the live counts was 27% of the CPU time
of applying, or 3 µs for each update, all in the serial term stage. 
The threads that prepare documents now do that analysis, and skip each field that the update leaves unchanged, in the counts too. In a profile of one node with bulks of 2,000, it is then 0.7 µs
of a preparing thread for each update, and the writer takes 5 µs.
With that, 722f1654 had a p50 / p99 of 10 / 21, 8 / 18 and 8 / 19 ms for bulks of 500 in the table's set-up, in three runs that did not alternate with 0.5.0.
Bulks of 2,000 were not measured again on three nodes. In the table they miss 50 ms: parsing, applying and rendering run in sequence, and bulks that arrive together queue for one writer thread.

## Messages at full size

These are counts, not measurements. 3,000 bulks a second each have writes for 45 of 53 shards, and a shard has 100 entries a second.

| Messages a second, sent and received | As a coordinator | As a leader | As a follower | For its searches |
|---|---|---|---|---|
| On one of 159 nodes | 1,700 | 5,100 for batches, 800 for entries | 600 | About 26,000 |

On 40 machines, one end of such a message took 33 µs in the node, and we assume as much in the tunnel. So all of them cost about 3% of the cluster.

| Option | Verdict |
|---|---|
| Relays that each collect the batches of seven shards | Not built at first, for saving only 2% of the CPU. [That estimate was wrong](write-aggregation.md). |
| Batches travel in the searches' frames | Not built. A frame goes to any replica and waits for its tick, and writes would share the searches' event loop, which they now avoid. |
| Entries 5 ms apart in a wide cluster, not 10 | Not built. It takes 5 ms from a bulk, for about 1% of the CPU. |

None addresses the tail. There, a batch's round trip took a mean of 20 ms and a bulk of 13 batches 67 ms, because the entries of the shard with three slow copies took three times as long as the others.
The bare network's round to 53 machines has a p99 of 52 to 126 ms, and a bulk needs two such round trips.

## Slow leaders

A write visits its leader three times, and needs only the faster follower. On shared machines, two of three nodes lost 3 to 4 of their 8 cores to the host. Only one voter in three
may leave service, and only as an outlier, so such nodes kept leading. `LeaderRelocator` now passes the leadership to the voter with the least loss. It waits for 20 s of evidence,
because each transfer delays the shard's writes by an election.
