# A quarter of the target on separate machines

## Question

Does the 40-node layout hold its rate over a network? The test is a quarter in every dimension: 40 machines of 8 cores, 32 GB of memory and 32 GiB of disk,
with 500M listings, 37,500 searches and 75,000 updates a second. Each node then holds 38M listings, serves 12,500 sub-requests a second, and sends as many.

A rehearsal must first show whether that share fits the disk, how long it takes to load, what the network costs at that rate of packets, and how many generators are needed.
Loopback has no such cost. Six nodes are the fewest with two shards, and so with searches that must cross the network.

A second rehearsal asks what a search of 13 shards costs on that network, and what each change below gains. Thirteen machines with three nodes each, of which one coordinates,
give each machine and connection the real rate. Three more show whether a load in two stages leaves room for the co-occurrence file.
One machine of 32 cores repeats `bin/measure-fan-out`, which needs them all to itself.

**The run on 40 machines has not been made.** All machines below are AMD EPYC virtual machines of 8 cores, with a 10 GB heap and descriptions at 10%.

## The network and the machines

Traffic passes through a user-space tunnel. A C program on six otherwise idle machines sent requests of 200 bytes over 39 connections each, for replies of 1,500. Ranges cover the machines, in 4 s.

| Requests a second, sent and served | Round trip p50, ms | p99, ms | Cores outside the program |
|---|---|---|---|
| 500 | 1.9 to 4.7 | 19 to 48 | 0.2 to 0.9 |
| 6,000 | 2.0 to 5.4 | 16 to 29 | 0.9 to 1.5 |
| 12,500, the real rate | 4.5 to 9.1 | 20 to 30 | 1.0 to 1.6 |
| 25,000 | 7 to 23 | 56 to 104 | 1.1 to 1.5 |

A search waits for the slowest of 12 such round trips, after another one. **So this network alone takes most of the 50 ms.** The hosts also took up to 4.7 of a machine's
8 cores as steal time, and such a node left service and returned about every 25 s.

## A node's share

| | One stage (a302a0102) | 70%, merges, then the rest |
|---|---|---|
| Listings on a node | 38.5M | 39M |
| Load and merges, s | 354 and about 90 | 312 and 139; 127 and 33 |
| Files, GB | 14.3 to 15.7 | 17.0 |
| Least free disk, of 25.6 GB | 4.7, on one node | 5.1 |
| Listings with a co-occurrence file | 7M | 27M |

The share fits, but **one segment with its co-occurrence file does not**. Adding the file rewrites the whole segment, and a merge leaves 4 GiB free. So the 31M segment never got one, although
11 GB stayed free and the file takes 3.8. Untried: writing only that file, and linking the others.

Six nodes with two shards of the first kind, each with 5,750 updates a second, in steps of 20 or 25 s:

| Searches a second | 4,000 | 12,000 | 20,000 | 24,000, twice | 30,000 |
|---|---|---|---|---|---|
| p50 / p99, ms | 23 / 75 | 30 / 70 | 32 / 142 | 47 / 449; 41 / 121 | 363 / 1,344 |
| Cores of a node | 1.7 | 3.2 | 4.3 | 5.0 | 5.7 |

No rate met 50 ms. At 24,000, the leaf search was 65% of a node, HTTP 9%, the transport 10% and the writer 1%. Three nodes with one shard of the second kind served 24,000 whole searches a
second at a p99 of 53 ms, and 30,000 at 69 ms with 543 µs each. One generator machine sent those with 2.0 cores.

## A search of 13 shards

39 nodes on 13 machines, with 300,000 listings in a shard, forced waves, 12,200 searches and 24,400 updates a second. A throwaway build changed its variant every 8 s. Each figure is one period,
and a latency is the median of its seconds. The last two columns are sums over all nodes, and count three times the real number of barrier rounds and polls.

| Variant | p50, ms | p99, ms | Sends a search | Transport, barrier and HTTP threads, µs |
|---|---|---|---|---|
| Before | 59 61 73 61 48 | 134 110 133 106 81 | 18.0 | 1,325 |
| A: a barrier asks both peers | 57 57 74 63 56 | 119 141 155 118 97 | 18.7 | 1,337 |
| B: avoid replicas that are slow to reach | 50 51 58 49 53 | 90 104 122 89 96 | 17.1 | 1,305 |
| C: a coordinator keeps to one replica of a shard | 83 64 66 56 59 | 176 150 128 101 109 | 15.6 | 1,275 |
| C and F: the first wave is the coordinator's own shard | 52 47 45 46 43 | 128 91 100 94 80 | 11.4 | 1,105 |
| A, B, C and F | 40 30 33 37 36 | 90 62 65 94 75 | 13.4 | 1,148 |
| The same, polling every 2 ms | 42 33 41 41 35 | 123 58 77 72 63 | 12.5 | 1,087 |

**B, C and F were kept**, although that combination was not timed on this network. At 4,000 searches a second, the first row had a p99 of 88 and 77 ms, and the sixth 58 and 42.

- **A** was expected to cut the tail, since the earlier of two answers passes the round. It gained nothing. The commit "Ask every voter in a busy barrier round on a slow network" has it.
- **B** compares each node's transit time, the round trip less what its reply accounts for, with the mean of all nodes. Queue delays did not show a node that lacked CPU for its tunnel.
- **C** triples the rate on a connection, so messages share packets, and the next search starts the barriers that a second wave needs. By itself it is no faster. It gives up the choice of a replica
  by the search's words. By estimate that loses cache hits for 5% of the searches, or 2% of the leaf search; on these small shards it cost nothing.
- **F** saves a round trip. The second wave then often arrives just before an earlier barrier passes, so it now waits for that one and not for its own. The threshold comes from one shard in place of two,
  and lies near rank 80 instead of 50. **What that costs on large shards is not measured.**

The transport threads spend half of their time in system calls. Sleeping, and waking workers, takes more of that than sending and receiving.

`bin/measure-fan-out` at 15,000 searches a second through four coordinators, four periods of one run each, the new build first:

| | Packets a search | CPU outside query and fetch, µs |
|---|---|---|
| Before (a54e77f9) | 7.0, 9.4, 11.5, 11.2 | 938, 978, 981, 979 |
| B, C and F | 6.9, 5.5, 5.3, 7.0 | 968, 931, 858, 935 |

Under one packet a search is a bare acknowledgement now, so suppressing those was not tried.

## Faults

| Cluster | Faults | Failed requests through other nodes | Slowest write, s |
|---|---|---|---|
| Six nodes, 8,000 searches a second | One leader is killed and restarted, and the other paused for 20 s | 0.07% of searches got 429, the first before any fault | 1.3 |
| 39 nodes, 9,000 a second | One machine is paused for 8 s, and then one is killed | None. Search p99 was 79 ms in the 2 s of each fault, after 86 and 63. | 1.2 |

No answer was wrong, and both indices then equalled the naive model.
