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

## Searches while a node is down

At 60% of the peak, a kill or pause gave a p99 of 44 to 770 ms, and up to two thirds of the searches got 429. Two nodes then run at 90% of
their peak, so anything that takes a tenth of a node becomes a queue.

The fault benchmark was part of the cause. It recovered a node between runs, when its peers were idle, so the node skipped its warm-up
and then got half of the traffic. It now recovers nodes under load, and the next fault follows as soon as health is green.

The causes below come from the slow log, the collector's log and the CPU time of each thread. The set-up was three nodes of 2 cores on one
virtual machine, 1M listings and 4,500 searches a second, of a peak of 7,544.

| Cause | Evidence | Change |
|---|---|---|
| A restarted node was green before its code was compiled | After the next kill, 429s went on for 70 s | [restart-warm-up.md](restart-warm-up.md) |
| A resumed node was green after 0.5 s, with 10 s of log to apply | Health allowed a lag of 5 to 10 s | A node that missed a poll is yellow until it is at most one poll behind |
| A search that outlasted its slice waited in the queue twice | Slow searches had 22 ms of queue and 22 to 30 of execution | [scheduler.md](scheduler.md) |
| Searches on a replica that was catching up waited for a hedge | 40 to 60 ms and two sub-requests, for a second after each resume | Concurrent barriers fail at a lag of 32 entries |
| The writes of 0.9 s were applied at once after an election | Queues of 50 to 100 ms in the next two seconds | `BacklogPacer` |
| A leader can fail after telling only one follower of a commit. The other then serves nothing until the election. | From reading the code; a test reproduces it | `PeerCatchUp` |

| Build, one run each | Worst window of each pause, ms | Of each kill | Of each restart | Failed searches |
|---|---|---|---|---|
| Before | 184, 461, 117 | 167, 496, 496 | | 108,000 |
| Without the pacer and the early failure | 114, 114, 70 | 62, 52, 145 | | 0 |
| With the pacer, and a young generation of 5% | 183, 183, 67 | | 74, 47, 51 | 0 |

Neighbouring faults share a window. The changes were not measured one by one, and these runs show no gain from the pacer.

What remained was the collector. Each node paused for 22 to 35 ms every 2 s, and with two voters left, a pause of either stops the barriers
of both. The smaller young generation was a wrong guess: it paused for 8 to 24 ms, three times as often. The 183 ms was a stall of both nodes
without a collection, on a machine that lost 3% of its CPU time to its host.

### Not built

| Option | Reason |
|---|---|
| A shorter election timeout | It would shrink the backlog, but an unneeded election interrupts a shard's moves. |
| An election as soon as the leader's port refuses connections | Helps a kill, and not a pause or a lost machine. |
| The leader answers barriers with its acknowledged index, not its applied one | Spares a follower the wait for entries that are not acknowledged. The slow barriers were pauses of the peer, which answers nothing. |
| Pace the backlog on the new leader | The coordinators' backlogs arrive one after another, so some of the oldest writes would wait longest. |

### On nodes of 4 cores

2M listings with descriptions at 50%, and 7,468 searches a second, of a peak of 12,448. Other work loaded the machine's other cores.

| Run | Windows over 50 ms | Worst, ms | Failed searches | Longest write, ms |
|---|---|---|---|---|
| Pause | 1 of 10 | 98 | 0 | 909 |
| Kill | 1 of 46 | 58 | 0 | 983 |
| Restart | 2 of 38 | 97 | 0 | 165 |
| Pause, with remote sampling | 0 of 10 | 14 | 0 | 905 |
| The same, while a build ran on eight of the nodes' twelve cores | 3 of 10 | 241 | 2,331 | 958 |

The 98 ms followed the first resume only, when that node sent all its searches to its peers, which rarely serve remote ones. Searches that met a paused
peer took 100 ms, since the hedge delay follows remote replies, and those had come only in overload. One search in 256 now goes to another replica.
One clean run does not prove its gain. The slow windows of kills and restarts came while the new process was starting on the same machine; their cause
was not found.

## Writes resume within a second

When a zone lost its power at full size, the write p99 was 1,196 ms, of which 800 were the first follower's timeout. It is now 600 ms, or three heartbeats, and the other follower grants its pre-vote after 450.
A leader's own limits are unchanged. The price is an election after a stall of 600 to 800 ms, which already delayed the writes as long. `FailoverScenarioTest` bounds a write at 950 ms of simulated time, where it had 1,200.
