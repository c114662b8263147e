# Taking a slow node out of service

## The problem

In release 0.3.0, a leader that was stopped for 80 of every 100 ms failed 17 to 24% of all searches at 60% of the peak. It stayed
leader, ready and green. A cold node and a stopping node each had their own state, and neither gave up its leaderships early.

## What to measure

Only the last two options were built. The others were rejected by reasoning.

| Signal | Outcome |
|---|---|
| Latency or queue delay, compared with the peers' | Rejected. It falls when the node loses its traffic, so the node returns and fails again. A hot shard would look like a slow node, and its load would move on to the next. |
| Missed polls of the controller | Rejected: a node that runs a fifth of the time answers every poll. |
| A late timer alone | Sees stalls, but beside a busy process a sleeping thread wakes nearly as soon as under the node's own load. |
| Run-queue wait alone | The node's own threads cause it in any overload. |
| Other processes' share of the node's cores alone | Would exclude an idle node beside a backup job. |
| The stalled time, or the lower of the last two | Chosen for the CPU. It read 79% under the stalls, and 66% beside two busy processes a core. |
| The time of the disk epoch's write | Chosen for the disk. It is synced every second anyway, also without traffic. |

The CPU limit is 40%, at which a node with 60% load saturates.

## Who decides

The controller polls only every 5 s in a large cluster, so it would compare a fresh report with old ones when all nodes slow down
together, and it may be the slow node. So a node that passes a limit asks its peers, and decides itself. A healthy cluster sends nothing.
It compares its lowest recent sample with the peers' highest, so that noise on all nodes takes none out.

Two nodes can leave at once. Each sees the other at its next check, half a second later, and the higher id returns if the limit is passed.
The condition only steers traffic, so a wrong decision costs capacity and never an answer.

## Testing a slow disk

`strace` can delay `fsync`, but attached to a running process it stops every system call. The benchmark instead loads a Java agent that
adds a sleep to `FileChannel.force`. That needs no code in the node, and works on older releases.

## Result

Three nodes of one core with the serial collector, 100,000 listings, 900 searches and 1,800 updates a second, and a slowdown of 15 s. One run of each
build, on a host with a load average of 40 to 68. The p99 figures are those of the two windows after the first 5 s, in ms.

| Slowdown | Unready, leaderless and yellow after, s | Returned after, s | Search p99, before; now | Write p99, before; now |
|---|---|---|---|---|
| Stalls | 3.0 | 6 | 167, 169; **331, 262** | 239, 194; **103, 112** |
| Busy processes | 3.0 | 6 | 134, 148; 34, 37 | 178, 220; 28, **315** |
| Slow disk | 3.8 | 12 | 25, 21; 28, 37 | 79, 29; 35, 33 |

The old build detected none. In the run with stalls, 0.9% of the searches also failed, against none before, and the cause was not traced. Four earlier runs of it had a worst
search p99 of 283, 25, 18 and 20 ms in those windows, and took 5.0, 3.1, 2.3 and 2.7 s to make health yellow. In the one run with a safepoint log, the spike
coincided with collections of 200 ms on both healthy nodes.

Once, a node left without an injected fault, at a measured loss of 43% of its CPU. Since then, a node [leaves only if its peers have the capacity](bug-slow-node-overloads-its-peers.md).

On an idle machine, all three scenarios [held in three runs](earlier-measurements.md#cold-and-slow-nodes), with no failed request. Directly after a
bulk load, the same faults failed up to 66% of the searches: the other two nodes were still compiling and merging, at 100% of their CPU.

## Who may receive a leadership

During a roll, leaderships went back to nodes that were stopping or had just started, and writes waited a second.

| Option | Outcome |
|---|---|
| The target ignores `TakeOver` | Rejected: the leader has stopped appending by then, and waits 800 ms. |
| The target clears `isFitToLead` in its append responses | Chosen. The flag existed for full and stalled disks, so no message changes, and leaders of 0.3.0 honour it. |
| A leader refuses a target that has followed it for under 30 s | Chosen for targets of 0.3.0, so only until finalization. At first it covered every transfer, which also delayed those that a move needs. |

One flag cannot tell a cold node from a broken one. A sole voter that moves to a cold node would wait for the warm-up, which waits for the move.
So a leader that cannot continue calls `resignLeadership`, which falls back to an unfit follower. It replaced three separate choices of a successor.

Raft's stall detector stays separate from `NodeHealth`. It concerns one group's writer, and must work with two voters and without a comparison
with peers or a limit on exclusions. The controller's rule for failing disks stays too: it replaces replicas, and a condition only steers traffic.

A write that met a transfer waited for the coordinator's next tick, up to 100 ms, and missed the limit in that window. The first probes for the leader now follow after 6, 9 and 14 ms.

## A second disk loss during a repair

A repair added the new voter before it removed the lost one, and the loss of the new one then left two of four. A superseded voter never
returns, so removing it first costs no availability. It stays a voter for acknowledgements until the change is decided.
Removing every silent voter first was rejected: it may return, and the group would have two voters for the whole copy.
The first version never abandoned a joiner that lacked disk space, because the old voters were no longer all in the log. `VoterChangeScenarioTest` caught that.

The new order broke the rule that a leader without a majority steps down. With a second old voter down, the leader and the new node are a majority of the log, but not
of the voters. Writes were committed, timed out with 500 in place of 503, and health was yellow for a shard that could acknowledge none. The leader now refuses commands
in that state, and health counts only polled voters of such a shard. Reporting the leader as not ready would do both, but move drivers and the controller assume one
leadership a term. `RepeatedDiskLossScenarioTest` covers it.

## Steal time

Steal time accrues only while a node asks for a core, so its share of all cores' time falls when the traffic leaves. That is the likely reason why such a node returns and leaves again.
A rule that keeps a node out while it loses 40% of the CPU time that it asks for passed in simulation, but was not merged: it could keep an idle node on a busy host out for ever.

## Health that alternates

One fault test, with four nodes on two cores, alternated between green and yellow for two minutes after a drain. Its logs were not kept. A drain of one of four such nodes at 300 searches a second stayed green for two minutes, so the cause is not proven.

The probable one is the detector of slow nodes. Of three nodes on two busy cores, the two that share a core lose over 40% of their time and twice that of the third. One leaves, which ends the contention, and returns after 5 to 40 s.
The logs of 160 machines show the same cycle under bursts of steal: one node left six times in 16 minutes, for 6 to 46 s. Each of those exclusions followed a real loss of 42 to 57%, so the detector was not changed.
