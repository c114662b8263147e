# A cutover stalled the counting rounds on its source

Found in the project's own [measurement of a growth](where-the-time-goes.md).

## Symptom

While partitions moved, searches had a p99 of 132 ms, and 0.4% got 429. The counting round took 361 of the 437 ms of the slowest.

## Cause

The slowest searches came in three bursts of about 0.6 s, each at the first cutovers of a source shard. On the sources' nodes, the CPU time of a task rose from about 0.15 ms to as much as 2.3, and up to 257 tasks queued.

From the fence of a partition until its drop, the source serves only some of the partitions in its segments. It counted a term by looking up the partition of each of the term's documents, where it otherwise intersects bitmaps.
Queries waited behind those counts.

## Fix

`PartitionDocuments` caches the bitmap of the served partitions for each segment, and the count intersects it. No count, score or message changes.

One thread searched 800,000 documents, of which an eighth were in another partition, for two words of a Zipf distribution. One run each, on a busy host; CPU time in µs:

| | Count | Query |
|---|---|---|
| Whole shard | 40 to 65 | 40 to 75 |
| Some partitions, before | 1,800 to 2,800; 3,500 in the first 50 searches | 120 to 220 |
| Some partitions, after | 90 to 160; 540 in the first 50 searches | 70 to 140 |

**The growth was not run again,** so its p99 after the fix is unknown. The new nodes were also still compiling.

## Cost

Each new set of partitions needs one pass over each segment, and one bit for each document in the search cache. With the cache turned off, each count makes that pass.
Queries, and counts in a growing buffer chunk, still look up partitions.

## Test

`PartialShardStatisticsTest`.
