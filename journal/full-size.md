# The first run with two billion listings

[docs/operations/capacity.md](../docs/operations/capacity.md) has the results. The build was a7064eb2, which lacks later work: heap bitmaps of frequent terms,
and exports that do not sleep while searches queue.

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
