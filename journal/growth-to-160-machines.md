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

## The growth

**40 machines became 160 under 37,500 searches a second in about three and a half minutes, and then served 149,047 searches and 299,732 updates a second for 5 minutes.**
The latency limit and "no failed request" are both missed: 18 of 15 million searches and one freshness probe got 429 during the growth. No checked answer was wrong, and the index passed the 3% of the naive model's comparisons that were made.

One run of 036055752 with default settings, on shared AMD EPYC virtual machines of 8 cores, 32 GB and 24 GB of free disk, with heaps of 12 GB and ten generators. The 500M listings lay in 13 shards, which went from 3 to 12 or 13 copies.
A second index of 15M listings with three copies went from 13 to 52 shards by moves, under 500 searches and 1,000 updates a second. None of its requests failed.

Two things were done by hand before the traffic began. One shard loaded at a quarter of the others' rate, because its leader took four times its followers' CPU time for the same entries. It was paused for 2 s to move the leadership, and replaced after the load.
A leader now hands over in that case, which has run only in the simulation.

Shares are of all cores over the phase. Sending is the nodes' kernel time plus the test network's tunnel.

| Phase | Took | Limit | 50% / 90% / last machine, s | Long tail, s | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Bulk load, 40 machines | 699 s, and 148 for the last merges | 16 s | 12 of 13 shards took about 300; the last 699 | About 400 | 46% | 9% | 1% | In the first 300 s: 3% for the host, 41% idle behind each shard's writer | The slow leader |
| Searches, 40 machines | 37,480 a second | 350,000; 99,000 with this code | All run to the end | | 33% | 18% | 0% | 4% for the host, 45% idle | Three nodes were the slowest of 47% of the typical searches. One of them lost 1.7 cores. |
| Copies are installed | 299 s, but for one | 85 s: 17 GB at the configured 200 MB/s | 138 / 170 / 718 | 548 | 19% | 23% | 1% | In the first 190 s: 4% for the host, 53% idle, at about 130 MB/s for each copy | The nine copies of one shard ended together after 290 s, as copies that share chunks go at their slowest member's speed. The last machine lost 4.5 of its cores. |
| New nodes are ready | | | 167 / 207 / 362, without that machine | 155 | | | | About 30 s of warm-up after the copy | The same |
| Moves of the second index | At most 61 s | | | | | | | 39 fences of 13 to 135 ms, with a median of 30 | |
| Searches, 160 machines | 149,047 a second | 1,400,000; 330,000 with this code | All run to the end | | 40% | 18% | 0% | 3% for the host, 39% idle | No node stands out. |

The limits count 3.5 µs for each copy of a listing, and 70 µs for a sub-request. The nodes took 581 cores, against a prediction of 560. The search workers took 183 µs for a sub-request.

| Traffic | Seconds | Failed searches | Clients' search p50 / p99, ms | Clients' write p50 / p99, ms | The nodes' own histograms |
|---|---|---|---|---|---|
| 40 machines, 37,500 searches and 75,000 updates a second | 300 | 36 got 429, and 4,957 were not sent | 28 / 216 | 25 / 219 | Not recorded |
| The growth, at that rate | 400 | 18 got 429 | 29 / 96 | 28 / 95 | During the copies, 5 to 22% of the searches took over 50 ms, and under 0.3% over 134 |
| 160 machines, 150,000 and 300,000 | 300 | None got an error, and 0.65% were not sent | 37 / **3,260** | 55 / **565** | Over 200 s, 2.4% of the searches took over 50 ms and 0.33% over 67. Of the writes, 23% took over 50 ms and 0.57% over 134. |

**The clients' p99 of the first and the last row is probably that of one generator.** Each time, one of the ten generator machines had lost about 1,000 s or more of CPU time to its host, and the generators reported that they fell behind.
By the nodes' histograms the last row's p99 is between 50 and 67 ms for searches, and between 67 and 134 ms for writes. Those omit the client's network and the socket's queue, so they are no substitute for a clean run.
Next time, measure each generator's stolen time first, keep spare ones, and report the latency of each.

In the growth, the search p99 of a 10 s window was 79 to 139 ms during the copies, with one of 244, and 44 to 86 ms afterwards. The first window, before any node joined, had 1,122 ms.
The bare network, with 13 peers, a tick of 8 ms and replies of 15 KB, had a round p99 of 19 ms on the median sender, and of 51 ms as the mean of all senders.

| A traced search, mean ms | Total | Tick | Statistics | Query | Its slowest round trip | Of that: barrier / queue / execution / transit |
|---|---|---|---|---|---|---|
| 40 machines, middle half | 23 | 4 | 0.2 | 19 | 18 | 7 / 2 / 0.3 / 9 |
| 40 machines, slowest 1% | 63 | 8 | 6 | 49 | 36 | 10 / 5 / 0.4 / 20 |
| 160 machines, middle half | 26 | 4 | 0.2 | 22 | 21 | 9 / 2 / 0.3 / 9 |
| 160 machines, slowest 1% | 84 | 5 | 15 | 62 | 43 | 15 / 3 / 2 / 23 |

Writes are now the slower request. At 300,000 a second they pass through aggregators, and a batch's round trip took 38 ms, of which the leader's queue and commit were 11. At 75,000, without aggregators, it took 11 ms.

## 52 shards with fewer messages

The same 160 machines then ran ef7db00a4 with 200M listings in 52 shards of three copies, and 300,000 updates a second, from eight generators. **That is a tenth of the full size,** so the queries are cheaper and the messages are the same.
Each step is one run of 25 s, or 35 s for the last.

| Offered | Answered | Search p50 / p99, ms | Write p50 / p99, ms | Nodes' cores | Tunnel's cores | Idle | Typical search, ms: forwarding / tick / barrier / queue / transit |
|---|---|---|---|---|---|---|---|
| 50,000 | 49,933, none refused | 35 / 77 | 33 / 98 | 365 | 145 | 56% | 5 / 9 / 7 / 2 / 10 |
| 75,000 | 74,915, none refused | 47 / 115 | 45 / 133 | 473 | | | |
| 100,000 | 97,136 | 76 / 259 | 60 / 155 | 565 | 171 | 39% | 6 / 10 / 15 / 19 / 21 |
| 125,000 | 121,295 | 114 / 299 | 88 / 261 | 663 | | | |
| 150,000 | 126,955 | 156 / 330 | 131 / 291 | 675 | 174 | 29% | 7 / 10 / 14 / 42 / 26 |
| 150,000, with `search.max_prefetch_mb_per_second` 0 | 137,211 | 174 / 979, or 324 to 537 after the first 5 s | 116 / 270 | 699 | 164 | 27% | |

[At full size](full-size-with-frames.md), the previous build had 77 / 223 ms at 50,000 and a peak of 57,000.

### What stands in the way

1. **One weak shard sets the pace while 29 to 39% of the cores are idle.** Its three nodes were the slowest of 56 to 63% of the typical searches from 100,000 on, with under one idle core each and little stolen time: they had slower cores.
   The planner gave it a spare after 100 s, but chose one that had been losing 4 of its 8 cores. A new index is grouped before its nodes' speeds under load are known.
2. **A sub-request takes 102 µs of a node at the peak, on shards of 3.8M.** By the profiles, the leaf search is 41% of that and the fetch 7%. A shard of 38M adds perhaps 40 µs, which would put the full size's peak near 95,000. That is an estimate.
3. **Each step up in the rate is refused for its first 5 s,** also when the cluster then answers all of it: 51,000 searches at 100,000, and 130,000 at 125,000. A generator pauses for about 2 s between steps.
4. **The tail is that of the slowest machine in each serial round:** forwarding, the tick, the barrier and the reply. At 50,000, the slowest 1% also spent 16 ms on term statistics.
