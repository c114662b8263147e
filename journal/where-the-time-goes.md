# Where the time goes

One run of the main job, on release 0.5.0 with the [overload fixes](bug-searches-refused-after-counting.md). **It is not at full size:** only one machine was available, and 35 GB of its disk.
A "machine" below is a node process on 2 cores of its own. All share one virtual disk and one L3 cache, and their network is the loopback.

| | Full size | This run |
|---|---|---|
| Hardware | 40 nodes, growing to 160 | One idle AMD EPYC virtual machine with 32 cores and 125 GB: 12 nodes with 5 GB heaps, growing to 14 |
| Listings, in three copies | 2 billion | 16 million (0.8%) of 352 bytes, in 4 shards. They took up to 33 GB. |
| Searches and updates a second | 150,000 and 300,000 | 5,000 and 10,000 within 50 ms (3%) |

## The table

Shares are of the nodes' cores, up to the 90%. Every answer check passed.

| Phase | Took | Limit | 50% / 90% / last node, s | Long tail, s | Computing | Sending | Disk | Waiting, and for what | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| Bulk load | 112 s | 7 s (**16×**) | 112.1 / 112.4 / 112.4 | 0 | 80% | 3% | 6% | 11%: the host 5, a saturated node 4, requests 3 | No node was. Each bulk goes to all shards, so they finish together. |
| Indexing and merges catch up | 60 s | 8 s (**8×**) | 50.2 / 56.4 / 59.9 | 3.5 | 60% | 0% | 4% | 36%: a serial step of the node's own merge 26, finished 10 | More work. Seven nodes began a second merge of their whole shard after about 30 s, wrote 2.4 to 2.7 GB in place of 1.0 to 1.4, and finished at 50 to 60 s in place of 42 to 49. |
| Searches, at the highest rate within 50 ms | 5,000 a second | 45,000 (**9×**) | All run to the end of the step | | 49% | 6% | 2% | 44%: requests and replies | No node was: they were 50 to 60% busy. |
| Searches, at the highest answered rate | 8,192 of 9,000 a second | 45,000 (**5.5×**) | Likewise | | 72% | 8% | 2% | 18%: requests and replies 9, the host 6, a saturated node 3 | No node was: 78 to 83% busy |
| Growth to 14 nodes, beside 1,500 searches a second | 96 s | 1.1 s (**87×**) | 48.9 / 95.9 / 95.9 | 0, but 47 from the 50% | 40% | 3% | 2% | 55%: finished 25, a saturated node 16, requests 13, the host 1 | More work. Nine nodes only gave partitions away. The two new nodes and three old ones divided their data into shards of overlapping replicas, in successive moves, and wrote 2.3 to 3.1 GB each against at most 0.35. |

Single requests, in steps of 15 s. Each search comes with two updates, in bulks of 100.

| Searches offered a second | Answered | Search p50 / p99, ms | Bulk p50 / p99, ms | CPU a search, µs | Computing / sending / disk, % | Waiting for the host / other, % |
|---|---|---|---|---|---|---|
| 2,000 | All | 14 / 23 | 12 / 20 | 4,086 | 29 / 3 / 1 | 0 / 66 |
| 3,000 | All | 15 / 26 | 14 / 24 | 3,574 | 39 / 4 / 1 | 1 / 55 |
| 4,000 | All | 16 / 29 | 14 / 26 | 3,015 | 44 / 5 / 2 | 1 / 49 |
| 5,000 | All | 16 / 31 | 15 / 29 | 2,657 | 49 / 6 / 2 | 0 / 44 |
| 6,000 | All | 27 / **68** | 24 / 47 | 2,745 | 59 / 7 / 2 | 8 / 24 |
| 7,000 | 6,560 | 43 / **111** | 29 / **61** | 2,829 | 67 / 8 / 2 | 8 / 14 |
| 9,000 | 8,192 | 47 / **122** | 27 / **67** | 2,413 | 72 / 8 / 2 | 6 / 13 |
| 24,000 | 6,350 | 61 / **137** | 39 / **83** | 3,476 | 83 / 8 / 2 | 3 / 5 |
| 1,500, during the growth | All but 0.4% | 17 / **132** | 16 / **70** | 6,430 | | |

The host took 8% of the cores at 6,000 and 7,000, exactly where the p99 breaks. On a dedicated machine that rate may hold.

What a search waits for, as the mean in ms of traced keyword searches. The slowest 1% of a step are only 12 to 15 searches, and those of the growth 89.

| Searches | Total | Counting round | Query round | Of that: barrier / queue / execution / transit | Fetch | HTTP and the tracing client |
|---|---|---|---|---|---|---|
| 5,000, middle half | 19.4 | 7.0 | 7.0 | 3.3 / 1.1 / 0.1 / 2.5 | 2.6 | 2.8 |
| 5,000, slowest 1% | 37.6 | 14.9 | 12.7 | 3.6 / 4.4 / 0.1 / 3.7 | 2.3 | 7.7 |
| 9,000, middle half | 52.0 | 14.5 | 26.1 | 5.3 / 17.1 / 0.2 / 3.4 | 4.3 | 7.0 |
| 9,000, slowest 1% | 151.5 | 46.5 | 66.1 | 11.4 / 41.5 / 0.1 / 8.0 | 11.3 | 27.6 |
| Growth, slowest 1% | 437 | **361** | 68 | 8.2 / 29.1 / 8.3 / 5.3 | 2.8 | 5.7 |

No node stands out among the slowest searches of the steps. In the growth, 64 of the 89 waited longest for one of three nodes that were importing partitions.

## How the limits were counted

A limit is the time of the scarcest resource, if all work overlapped perfectly. Twelve writers synced 1.36 and 2.57 GB a second before the run, and the limits use the second figure.
Sending and receiving one TCP message on the loopback took 9 µs for 300 bytes, and 10 µs for 32 KB.

| Phase | Count |
|---|---|
| Bulk load | The log needs 16M × 3 × 352 bytes, or 6.6 s of the disk. The [roofline](storage-speed.md#roofline) of 10 µs for a listing of 1 KB, scaled to 3.5 µs, gives 7.0 s for 48M copies on 24 cores. The network needs 5 s of one core. |
| Merges | Writing the final files once: 12 × 1.68 GB, or 7.8 s. |
| Searches | 24 cores / 528 µs. That is 11 for parsing, 4 × 105 for the query and fetch of a shard in `kavra bench shard`, 8 messages of 9 µs, and 6 applied updates of [3.8 µs](storage-speed.md#changes-in-order). One median search would take about 0.15 ms. **This limit assumes today's index algorithms,** so the hardware's own is higher. |
| Growth | Writing the share of two new nodes once: 2 × 3.43M × 420 bytes, or 1.1 s. The 96 s include the start of their processes, which took under 10 s. |

## Method

```sh
bin/record-main-job DIRECTORY   # 10 minutes; --help lists the sizes and rates
bin/report-main-job DIRECTORY
KAVRA_JAVA_OPTS=-Xmx8g bin/kavra bench shard --dir OTHER_DIRECTORY --listings 4000000 --shards 4 --updates-per-search 0.5 --rounds 4
```

| Figure | Source |
|---|---|
| A node's finish | Its `/metrics`, twice a second: its last document, or its last pending merge. For the growth, the last change of its partition count. The 90% of 12 or 14 nodes is the last but one. |
| Busy, idle, I/O wait and steal | `/proc/stat` of the node's two cores. Steal is the wait for the host, and I/O wait counts as disk. |
| Computing, sending and disk | `perf` samples each core 49 times a second, with kernel stacks. TCP, sockets and epoll count as sending; the file system and the block layer as disk. Encoding a message counts as computing. |
| What an idle core waits for | Inferred for each half second, in this order: its node has finished; it has a pending merge, in that phase; some node is 95% busy; otherwise requests and replies. |
| Latency | `kavra bench`, from the intended send time. The generator used at most 2.2 cores, and lagged by at most 4 ms at p99. |
| The parts of a search | 100 further searches a second, with `"profile": true`. The parts of the query round are those of its slowest shard. |

## What stands between us and twice the limit

These are leads. Only the last has a fix.

| Phase | Obstacle | Measurement |
|---|---|---|
| Searches: 2,657 µs against 1,056 | **Three rounds to every shard.** Machines are busy, so each needs less to do. | A search runs 10 tasks, of which 4 are queries. The workers take 50% of the CPU, or 1,340 µs against 420 for the queries and fetches alone in one thread. The transport takes 26%, or 690 µs, for 21 packets a search including writes. HTTP takes 11% and writes 7%. |
| Their latency: 16 ms against 0.15 | **Waiting for batches,** which needs other coordination. Two rounds each pass a barrier, and each hop waits for a [poll](transport.md#polling-at-intervals). | At 2,000 a second, with 66% of the cores idle, a query round takes 5.6 ms for 0.1 of execution. The counting round takes another 6.0. [Replies that carry the counts](statistics-of-the-documents.md#options) would remove it. |
| Overload | **A search of several shards is still refused during or after its counting round.** Its coordinator sees only its own queue, and any of the other shards can refuse either round. | At 24,000 a second there are 1.44 counting rounds for each answer, against 0.68 below the peak. The answered rate falls from 8,192 to 6,350. A query that follows a count could tolerate a longer queue. |
| Bulk load: 49 µs for each copy against 7 | **Each copy analyzes and indexes by itself, in code that is still being compiled.** | The write path takes 33% of the CPU, flushes and merges 26%, and the compiler 17%. The warm-up's synthetic searches take 8% on the workers alone. The rate doubles during the load, from 100,000 to 200,000 a second. |
| Merges: 60 s against 16 | **Serial steps, and a second rewrite.** | Merging nodes leave 26% of all cores idle. The load and the merges write 73 GB for 20 GB of files. |
| Growth: 96 s against 2.2 | **Five of 14 nodes do the work, in successive moves.** | They write 13 GB where 2.9 would do, and 55% of the cores wait. |
| Searches during growth | **The counting round stalled at cutovers.** That has [a fix](bug-cutover-stalls-counting-round.md), which this run lacks. | The round is 361 of the 437 ms of the slowest 1%. The worst 10 s, during the first moves, had a p99 of 805 ms. |
