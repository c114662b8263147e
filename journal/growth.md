# Growing under load

[docs/operations/capacity.md](capacity-runs.md#growing-under-load) has the results. Each figure is one run.

## 12 to 48 machines, with copies

4 cores, 16 GB and a 4 GB heap each; 40M listings of 1 KB in four shards of 9 GB; seven generator machines. The planner gave each shard
12 copies. Search p99 was already 40 to 45 ms at 1,000 searches a second, so rates are compared at about 60 ms.

| Steps of 10 s: search / write p99, ms | 4,000 | 6,000 | 7,500 | 10,000 | 12,500 | 15,000 | 18,000 | 22,000 |
|---|---|---|---|---|---|---|---|---|
| 12 nodes | 48 / 47, and 63 / 72 | 58 / 59 | 102 / 76 | | | | | |
| 48 nodes | | | | 48 / 37 | 64 / 46 | 60 / 55 | 63 / 52 | 123 / 89 |
| 48 nodes, second run, 25 s | | | | | | 67 / 62 | 97 / 93 | |

From 15,000 on, the generators' own lag had a p99 of 9 to 33 ms, which these figures include.

| At 3,600 searches a second | First run | Second run (e3a1399c) |
|---|---|---|
| From the start of 36 processes to balanced | 105 s | 152 s |
| Search / write p99 of 10 s windows before | 49 to 55 / 57 to 58 | 38 to 40 / 46 to 50 |
| While copying | 44 to 56 / 46 to 56 | 44 to 57 / 58 to 76 |
| While the new replicas caught up and warmed up | Up to 795 / 340 | Up to 51 / 120 |
| Refused searches | 67 | 0 |

In the second run one shard's copy ran at half the speed, and its replicas began to serve 5 s after the traffic had ended.

**The first run's slow searches all ran on cold nodes.** A coordinator assumed that an unknown node accepts every read, and later still sent it 1% to
get a new report. That was harmless with one restarted node, and a third of all searches with 36. Coordinators now ask instead. Each warm-up also
sent 300 searches a second to all shards, three times the clients' traffic in sum; search replicas now replay on their own shard. The two changes
were not measured apart.

The write p99 of 120 ms coincided with nine replicas reading the leader's log under the lock that appends need. Those reads now run one at a time,
which was not measured.

**Sparing the voters.** With four shards the voters then ran no search. With one shard on 12 machines of 2 cores, making the voters pass on their
own clients' searches gained nothing (p99 49 / 75 ms at 6,000 a second, against 37 / 67), so the penalty applies only to remote voters.

**The default.** For a while joining nodes got copies whenever the data fitted their page cache. That multiplies disk use unasked, so it became
`cluster.max_group_mb`. The run was not repeated with partitions moving.

## 3 to 12 nodes of 2 cores

2M listings, 3 GB heaps, two updates a search.

| | 3 nodes | 12 nodes, 4 shards | 12 nodes, 12 copies |
|---|---|---|---|
| One machine (253f7320), held for 15 s | 10,561 | 16,596 | No rate was confirmed; 22,762 held for 3 s |
| One machine with a contended host (af1558b5), 20 s | 5,658 | | 13,066 |
| Separate machines, search p99 within 50 ms for 15 s | 2,500, write p99 60 ms | | 7,000, write p99 90 ms |
| The same, highest rate without an error | 3,000 | | 10,000 |

With 12 copies on one machine, 20,486 a second had p99s of 25 and 43 ms for 15 s but failed the check for a growing buffer, and 18,437 had a write p99 of 57 ms.
Every copy applies every update, so the two updates of each search cost four times as much in all.

## `stand-in-local`

| | Whole run: search / write p99, ms | Worst 30 s window | Windows within both limits | Balanced after the last join |
|---|---|---|---|---|
| 62f05d9b | 58 / 72 | 79 / 103 | 2 of 12 | 104 s |
| 253f7320, young generation of 192 MB | 52 / 61 | 64 / 89 | 6 of 11 | 95 s |

No simple search or write failed, and the naive model agreed. At 160 processes the machine was 80 to 90% busy, with up to 109 runnable threads. The larger young
generation was not adopted: it adds 144 MB to each node, and the second host was also quieter.

Two runs of release 0.4.0 were cut off by a time limit just before their reports, so **neither gave latencies, error counts or a comparison with the model**. The first balanced 180 s after
the last join, and shrank in 116 s. The second grew with one kill and one pause, and balanced in 156 s; health stayed yellow for 124 s after the restart, cause unknown.
Neither logged an error response to a simple search, probe or write. Timeouts are not logged.

## `stand-in`

40 machines of 4 cores, growing from one process each to four, with two kills and two pauses of 10 s. On 40 nodes search p99 was 36 ms. The
growth took 303 s and had a p99 of 2,867 ms; 19% of the searches got 429. No write failed.

**Two replicas of one shard hung.** About 700 searches that began as that shard received its first partition waited for their whole timeout of 30 s, as
did 19 later scans. The slow logs name one of its three new nodes 782 times, and the other two never. Afterwards, on the idle cluster, the naive model's
first search timed out through five coordinators in turn, each time with one sub-request more than usual: a straggler was hedged only once.
The comparison therefore never ran.

The build lacked 60c21152, which removes a deadlock in class initialization that blocks all search workers of a new process. That fits, but is not proven:
there is no thread dump. A [smaller repetition](bug-replicas-hang-in-growth.md) did not hang.
