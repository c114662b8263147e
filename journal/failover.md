# Failover, cut links and packet loss

## Election timeouts

Followers drew a timeout of 0.8 to 1.6 s, so a write could wait over 1.5 s, and longer after a split vote. A narrower
range makes split votes likelier. All followers lose a leader at the same moment, so they now time out in the order of the
configuration, 160 ms apart. `FailoverScenarioTest` bounds a write at 1.2 s of simulated time. It also needed a change in
the coordinator, which waited 2 s for a paused leader to open a write session.

On three one-core nodes with 200,000 listings and 500 searches a second, each node was killed and paused once. No request failed.
The slowest write took 819 to 938 ms in the four runs that had an election. Search p99 in the next 5 s was 9 to 13 ms, and 67 ms after one pause.

## A cut between a coordinator and a leader

38 to 46% of that coordinator's writes failed with a 503 that said there was no leader.

Relaying whenever a follower names a silent leader was rejected, because a paused leader looks the same, and each attempt
sent to it makes a write's outcome unknown. The coordinator first asks the leader through the follower, and uses the
route only if the leader answers.

Health used the leader's own report alone. It now also takes a follower's word for who leads.

## Packet loss

TCP hides loss, and the transport has no portable count of retransmissions. A retransmission timeout is at least 200 ms,
the heartbeat interval, so the leader counts heartbeats whose answer is still missing at the next one. Counting every
late answer would make a pause or a long round trip look like loss, so a run of them counts once.

The first version moved the leadership of a healthy shard three times in 16 s of a bulk load. Its log did not name the
cause; heartbeats that queue behind entries are the likely one. Those no longer count, nor does an interval in which the
leader's own timer was late, and a node hands over at most once in 2 minutes unless its disk hangs for over 3 s. The run
below preceded that change.

One client wrote in a loop through a follower, on three virtual machines, from the moment that the leader began to lose
20% of its packets. One run:

| Seconds | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 |
|---|---|---|---|---|---|
| Writes | 38 | 50 | 166 | 166 | 180 |
| Slowest, ms | 453 | 1,058 | 29 | 20 | 18 |

The leader handed over after 10 s. No write failed.
