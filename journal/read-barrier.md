# Read barrier

## Problem

A search must see every write that was acknowledged before it began, on whichever replica serves it. Raft's
answer is ReadIndex: ask the leader, which confirms with a majority that it still leads. But every search
touches every shard, so one dead leader anywhere stalls all searches until its successor is elected. With
160 nodes, some leader is always pausing.

## Options

| Option | Why not |
|---|---|
| Leader leases | They rest on clocks, and a paused process breaks them. They stall during elections too. Not built. |
| ReadIndex | Built, and kept as `replication.read_barrier=read_index`. Measured below. |
| Ask a majority for its applied index | Chosen. It needs writes to be acknowledged only once a majority has *applied* them. |

## When the leader stops

Three node processes with one core each, 20,000 listings, 400 searches and 800 updates a second through the
two followers. The leader gets SIGSTOP. Three runs each; the figures are for the worst 5 s window.

| | Leaderless | ReadIndex |
|---|---|---|
| Search p99, ms | 16 / 12 / 14 | 1,737 / 1,786 / 1,712 |
| Slowest search, ms | 47 / 21 / 21 | 1,819 / 1,901 / 1,786 |
| Slowest write, ms | 815 / 913 / 721 | 1,098 / 934 / 922 |
| Failed requests | 0 | 0 |

## Cost

Three members in one process on 4 cores, with 300 entries a second. The cost is the process's CPU time with
barriers minus that without, after warm-up, so it carries the noise of both. Three alternating runs.

| µs of CPU for each read | At 30,000 reads a second | Median latency, ms |
|---|---|---|
| ReadIndex, one request in flight | 42 / 43 / 38 | 0.4 |
| Leaderless, a round for every read | 33 / 34 / 34 | 0.1 to 0.2 |
| Leaderless, rounds 0.5 ms apart | 16 / 14 / 12 | 0.5 to 0.6 |
| Leaderless, rounds 1 ms apart (chosen) | 10 / 7 / 7 | 0.8 to 1.1 |

So most of the gain over ReadIndex is the spacing, which ReadIndex could have too. The barrier's own
advantage is availability, and fewer messages: at 3,000 reads a second, where rounds are rarely shared, it
cost 58 to 120 µs a read and ReadIndex 253 to 328.

A round costs 60 to 120 µs, nearly all of it thread wake-ups, so the floor is that cost divided by the reads
that share a round. Rounds 2 ms apart would halve it again. That was not taken: a client with few
connections that waits for each answer is limited to one search a round on each.

The price on the write side is a commit message and a report for each follower and entry, and a second round
trip before the acknowledgement. Both barrier modes pay it here, so the comparison does not show it. A
300-byte entry is acknowledged in 1.0 ms, of a budget of 50.

## What changed along the way

- **Spacing only under load.** A round starts at once unless the last one had several readers or two are
  still open, so a lone reader pays no delay.
- **Ask one peer, not both.** That halves the messages. A slow peer is covered by a hedge, and the peer that
  answered last is asked first next time, so a paused node costs one hedge delay, not one for each round.
- **The hedge delay was a fixed 4 ms. Wrong.** With 160 processes on one machine a round trip takes 3 to 8 ms,
  nearly every round hedged, and hedging took about 15% of the nodes' CPU time. It now follows four times the
  median answer time.
- **Unbounded rounds collapsed.** In one run without spacing, a cold JVM fell behind, thousands of open rounds
  were scanned for each answer, and three quarters of the reads timed out. At most 16 rounds are open now;
  later readers gather in the next.
- **A replica that is behind gives up early.** When a leader dies just after telling one follower of a commit,
  the other cannot catch up until the election. After 20 ms without progress it names the peer that is ahead,
  and the coordinator reads there.

## Restarts

A restarted replica may have a lower applied index than it once reported, and would break the overlap of the
two majorities. It stays out of barriers until it has applied a read index. Two bugs hid here, both found by
simulation: a new leader handed out the index of its first entry before that was committed, so a replica could
wait for an entry that was later overwritten; and a replica whose checkpoint covered the whole log became
"recovered" without ever publishing a snapshot.

## Spacing that follows the queue

The fixed 1 ms had been chosen under open-loop load. A client that waits for each answer showed its price: with 8 connections a node, workers idled while searches waited for the next round.

The variants ran in one cluster (2M listings, 12 cores), which switched between them at random every 100 ms, because the machine's speed drifted by half within a minute. Each cell is the median of 30 to 110 such periods, so differences under 5% are noise.

| Interval | Closed loop, searches/s at 2 / 8 / 48 connections a node | Main job at 24,000/s: µs of CPU, mean ms |
|---|---|---|
| 1 ms | 6,580 / 10,680 / 34,370 | 444, 10.3 |
| None | 6,750 / 15,745 / 30,015 | 432, 10.0 |
| 3 ms | 6,090 / 7,525 / 28,470 | 423, 8.4 |
| The queue delay, from 0.25 to 4 ms | 6,430 / 13,070 / 31,175 | 422, 6.2 |
| Twice the queue delay, from 0.5 to 4 ms | 6,550 / 11,690 / 30,510 | 420, 6.6 |

Spacing saves CPU only where CPU is scarce, and then a search waits in the queue anyway. So the interval is now twice the queue delay, at most 3 ms. Its floor is an eighth of the median answer time, 0.125 ms on loopback, because 16 open rounds would otherwise be used up within one slow round trip. The expected gain on the main job was 4%; what was measured is within the noise. The gain is for clients with few connections, and 1 ms may still be better at 48.

On a slow network that floor sent eight rounds in each round trip. It is now half the median answer time, and still 0.125 ms on loopback. On 48 machines that saved 3% of the CPU, in one comparison (fan-out.md).

## On a slow network, ask every voter

At full size the barrier took 37 of a query round's 68 ms, for the slowest of 53 shards. One reply on that network had a median of 4.4 ms and a p99 of 50.

A round asked one peer, and the other only after four median round trips. The timer that checked this had the same period, so a slow answer was hedged after 18 to 36 ms.
With 53 shards, most searches had one such round. A voter now asks all its peers once the median exceeds 1 ms, and the timer runs every 4 ms. Rounds on such a network are 1 to 3 ms
apart, so the second question costs a node at most 1,000 messages a second, and 333 from a median of 3 ms on. An answer also serves the earlier rounds that are still open.

On 40 machines with 10,000 searches and 75,000 updates a second, a round then waited a mean of 1.6 ms for its start, 2.8 ms for its answer and 0.1 ms for the local replica.
On machines that lost half of their cores the answer took 22 to 27 ms, and packets and wake-ups were most of their work. So a peer whose median is over twice that of the
preferred one is now asked only in every eighth round. We also tried to space rounds by a third of the median. That added 4 ms to each barrier on a network with a round
trip of 20 ms, and was dropped.

Search replicas still ask only a majority, because the voters answer all of them. Carrying questions in the answers would save no packet: each direction has its own connection,
and a message without a response costs a TCP acknowledgement.

## Peers in turn

At full size a round waited 2.6 ms for its start, 7.2 ms for its answer and 0.08 ms for the local replica. So the barrier is its round trip, and no wait for writes.
That round trip was 2 ms on the idle network. It grew with the messages of the node, of which the barrier's own were 1,300 a second, and [each costs 140 µs](cost-of-a-message.md).

| Option | Verdict |
|---|---|
| Acknowledge a write once all serving replicas have applied it, or a record excludes the slow one, and search without a barrier | Rejected. A bulk would wait for the slowest of 135 machines in place of 45 leaders, and for all twelve copies where a shard has search replicas. Each collector pause would need an exclusion. A coordinator must still learn of exclusions from a majority, which doubles its messages. |
| Carry those exclusions in the replies of other shards | Rejected. A search meets 52 of 156 nodes, so 105 must store an exclusion, and 104 are left when a zone is down. |
| Coordinators of writes record acknowledged indexes on three witnesses, which a search asks beside its frame | Rejected. It would replace 52 round trips by one, but adds one to each write, and writes would depend on nodes outside their shard (I1). |
| The coordinator tells a second voter to send its index to the serving replica | Not built. It saves one of four hops, and doubles the coordinator's messages. |
| Questions travel in answers | Not built. With a round trip shorter than the interval it saves at most a quarter. |
| Rounds 6 ms apart | Half of the messages, and 3 ms more for the slowest shard of every search. |
| **Consecutive rounds ask the peers in turn** | Chosen. Half of the messages. An answer serves the earlier rounds, so each round is the hedge of the previous one, and costs 3 ms only after a late answer. |

In the simulation, with round trips of 2 to 4 ms and a reader each millisecond, a voter sends 335 questions a second in place of 667, and no reader waits 7 ms. Beside a paused peer none waits 11 ms.

In a rehearsal with 12 copies, a search replica then still waited 3.3 ms for a round's start, and 3.7 ms for the slower of two answers where a voter had the faster after 2.1.
It gets its frames from only a few coordinators. So the interval is now an average, with bursts of up to four rounds, and a replica asks all peers for as long as that takes no more questions than a saturated one sends.

A search replica used to prefer the voter whose answer had completed its last majority. That is the slower of two, so it never left a slow voter. It now takes its two from those within twice the second-best median.
Its rounds are 3 to 6 ms apart, where they were 3 ms plus a round trip. A round that no other follows is hedged after two medians, in place of four. With half of the answers, the median took twice as long to adapt to a slow network, so a far outlier now moves it by four steps.

On 160 machines of 4 cores, a round then took 1.8 ms to start and 4.4 for its answer, but 13.5 ms in a search's slowest shard. A tenth of those machines lost up to two thirds of their cores.
Such a replica is slow in every hop, and also in applying. A design without the round trip would either make writes wait for it, or exclude it and leave it this barrier. Only routing around it helps.
Asking both peers without any interval would save at most 4 ms there by calculation, for four times the messages. Rounds are now 2 ms apart while the workers have no queue and an answer takes under 4 ms, which costs half as many again.
