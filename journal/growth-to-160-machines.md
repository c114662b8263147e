# Growth from 40 to 160 machines

## Questions

1. With default settings, do shards of 38M listings go from 3 to 12 copies under traffic, how long does that take, and does any request notice? Two shards, on 6 and then 24 machines, rehearse that.
2. Does the same hold for 13 shards on 40 and then 160 machines, while a second index with three copies grows by moves? Do they then serve 150,000 searches and 300,000 updates a second?
3. What do 52 shards gain from fewer messages? Only 160 machines have that many senders.
   A short run with 4 cores each and a small index comes first, so that its finds can be fixed before the large one.

## The rehearsal on 24 machines

One run of 03393c47 with default settings: two shards of 38M listings, 18,000 searches and 11,500 updates a second for 7 minutes, and a second index of 3M with three copies. 18 nodes started at once.
No request to the large index failed, and no checked answer was wrong. The second index's results were not fetched.

| Step | Seconds after the nodes' start |
|---|---|
| The planner keeps two groups, and all 18 copies start | 14 |
| The second index has gone from 2 to 8 shards | About 55 |
| 17 copies of 17 GB are installed, at 130 MB/s each; the last | 144 to 157; 194 |
| They have warmed up and serve; the last | 168 to 189; 253 |

The search p99 of 10 s was 55 to 71 ms before, 52 to 111 during the copies, and 42 to 72 afterwards. It was 614 and 416 ms when the nodes joined, because a node without replicas reported ready at once, and coordinated with cold code.

## 52 shards on 160 small machines

One run of b53369e6 on machines of 4 cores, with 60M listings and 100,000 updates a second. Over half of the cores were idle at 15,000 searches a second.

| Searches a second | Set-up | Search p50 / p99, ms | Cores outside the nodes, mostly the tunnel |
|---|---|---|---|
| 15,000 | Every node coordinates | 94 to 99 / 281 to 330 | 153 |
| 15,000 | [21 coordinators](forwarding.md), which fetch in a second round | 65 to 75 / 134 to 189 | 104 |
| 15,000 | 21 coordinators, with documents in the first reply | 48 to 52 / 118 to 165 | |
| 40,000 | 21 coordinators, which fetch in a second round | 104 to 119 / 254 to 297 | 117 |

**The floor of the latency is the machines' stolen time, not the load.** On the idle machines, with a tick of 60 ms, one bare reply had a p50 / p99 of 3.8 / 17 ms, and a round of 53 replies 15 / 56 ms.
A tenth of the machines lost over 0.6 of their 4 cores, and the worst 2.7. So each serial round costs about 16 ms, and a search must avoid both further rounds and those machines.
The three slowest of them were the slowest shard of a quarter of the typical searches, although their shards had healthy copies.

## Prediction

Written before the large run. As one of 13 shards, a sub-request takes about 230 µs in all, so 37,500 searches a second take 112 of 320 cores, and their updates and the tunnel 60 more.
The copies take about 4 minutes. 150,000 searches then take 450 of 1,280 cores, their updates on 12 copies 110, and the tunnel 170. The p99 will be 80 to 120 ms, because of stolen time.
