# The first run with two billion listings

The build was a7064eb2, which lacks later work: heap bitmaps of frequent terms,
and exports that do not sleep while searches queue.

## Results

One run of [`kavra bench full-size`](../docs/reference/benchmark-scenarios.md#several-generator-processes), from 16 generator processes.

| Set-up | |
|---|---|
| Nodes | 160 AMD EPYC virtual machines: 4 cores, 16 GB of memory, a 6 GB heap. Processor speeds differ by up to two times. |
| Index | 56 shards of up to 39M listings, in two generations; a partition's size triggered the rollover |
| Listings | Descriptions at 5% of their length (`--description-percent 5`), so a listing has about 300 bytes and not 1,000 |
| Each node | Up to 12.7 GB of files for about 9 GB of page cache, so fetches and title updates read the disk |
| Network | A user-space tunnel. Under load it took 0.9 cores of each node, which the figures below exclude, and a round trip took 4 to 6 ms (p99 16 to 23). |

All rows have 300,000 updates a second.

| Traffic | Searches a second | Search p50 / p99, ms | Write p50 / p99, ms | Refused | Node cores |
|---|---|---|---|---|---|
| Main job, 5 minutes | 4,000 | 88 / 213 | 106 / 582 | 0.06% of searches | 203 |
| Main job, 15 s | 6,000 offered | 436 / 856 | 285 / 1,073 | A quarter of searches | 262 |
| Main job, 40 s | 3,000 | 78 / 178 | 95 / 274 | None | 169 |
| The same with 2% wildcard, prefix and facet scans | 3,000 | 111 / 254 | 114 / 245 | 92% of the scans | 318 |

- **No row meets the limit of 50 ms.** A search waits for several round trips to each of 56 shards.
- The write buffer did not grow in the 5 minutes, and no write failed.
- A shard's leader was killed and restarted during a warm-up, and another node was paused for 20 s. Neither made a request through the
  other nodes fail. Requests did fail in that run's last 5 s, which [an unplanned fault spoiled](#what-went-wrong).
- No answer was wrong. Afterwards, with a third machine lost for good, the count, the sums of three columns and 20 searches equalled a scan of all
  2 billion listings.
- The bulk load stored 2.3M listings a second on 160 nodes, and 1.0M on 40. Its last merges took another 4 minutes.

### Cores for the full search rate

A search took 51 ms of node CPU with its share of the updates. **The goal is 17 ms.**

| Work | Measured | At 150,000 searches a second |
|---|---|---|
| Query and fetch, on all shards | 30 ms a search | 4,500 cores |
| The rest of a search | About 7 ms, from the rise in CPU between 3,000 and 4,000 a second; uncertain | About 1,100 cores |
| 300,000 updates a second | About 60 cores | About 60 cores |

The machines were short of memory, and at this rate their caches stayed almost empty. With warm caches and no disk reads,
[one shard takes about 290 µs](../docs/internals/shard-search.md#measuring), which would be 14 ms on 48 shards before any transport.

## Rehearsals

| Run | Found | Change |
|---|---|---|
| One shard on three machines (25c96ad) | 60,000 listings a second at 45 µs each. After 90 s a healthy follower fell out of the log, copied a checkpoint and stayed 35% behind. | [Flow control](slow-followers.md); cheaper merges and id lookups |
| 3 to 12 machines, 150M listings (b1f1011) | 12 moves took 3.3 minutes, and p99 rose from 26 to 180 ms during copies | [Exports are sent once and relayed](partition-export.md) |
| | A facet over 37M documents got 413: inverting a keyword field kept 8 bytes a document | Packed entries |
| | Under searches, the merge after the load ran at a fifth of its speed, while its 25 segments doubled the cost of those searches | Such a merge no longer sleeps, and the benchmark waits for it |
| | A busy shard changed its leader three times in 16 s | Stricter loss detection |
| | 37% of a node's CPU was in page faults on sources | Descriptions at 5%, not 10% |

A wrong guess: the faults were blamed on 8 MB of read-ahead. Source files were already mapped for random access; they
just did not fit in memory.

## Choices

- **4 cores a node.** Memory came at 4 GB a core, and 3 cores would have left 6 GB of page cache for 12 GB of files.
- **300M listings before growing,** 7 GB of each 24 GB disk. About twice that would have fitted, for about ten more minutes of
  loading and moving.
- **`index.partition_max_docs` of 7M,** since 256 partitions of the default 10M hold more than 2 billion. It rolled over at 1.80 billion.

## What went wrong

- The load resumed with four moves in their catch-up phase. They ship about as many changes a second as the load made (8,000), so they
  never reached the fence, and their source's nodes limited the load to 2.1M a second. After pauses of 26 and 12 s they ended, and it
  reached 2.6M. Moves now [converge](cutover.md#catching-up-with-a-bulk-load).
- One follower of 160 nodes still fell out of the log. Its copy took 6.5 minutes, and catching up about 4 more. [One possible cause](slow-followers.md#a-change-of-leader) is fixed.
- The first 75 s of traffic after the load had a write p99 of up to 3.7 s, and some 429s.
- The leader's kill came during the warm-up steps of the fault run, at the full update rate but under 3,000 searches a second. Its disk
  kept unsynced writes, so this was a crash without closed connections, not a test of fsync.
- The host took away a third machine at the end of that run. The generators were stopped for 42 s while it was replaced, which
  spoiled the last 5 s window; 8,265 searches and 67,600 updates then timed out or got 429. The 65 s before had no error.

## Profile at 4,000 searches and 300,000 updates a second

| A typical node | Cores | Major faults a second |
|---|---|---|
| Search workers | 0.84 to 0.98 | 330 to 390 |
| Transport | 0.25 | |
| Applying writes | 0.15 | 560 |
| The test network's tunnel | 0.8 to 0.95 | |
| Idle | 1.25 to 1.55 | |

`DocumentRows.touchRecord`, which waits for a source page, had 23% of the Java samples; no other method had over 5%. The search cache held
11 MB of its 1 GB, with 37% ranking hits. Searches saturated near 5,000 a second with the nodes at 270 of 640 cores, so the
busiest shard sets the limit, and a worker that waits for the disk serves nobody.

Total node CPU was 169 cores at 3,000 searches a second and 203 to 214 at 4,000. That slope, 34 to 45 ms a search, is the
basis of the estimate of 37 ms. It comes from runs at different times, and the share outside query and fetch falls as the rate rises.

Next to try: read sources off the workers; keep title updates from reading the old source; fewer messages for a bulk request,
whose 100 updates become about 47 batches.
