# Shard layout

## Problem

A shard holds up to hundreds of partitions. Searches want few, large structures. Moves want each partition in files of its own. Updates want to find an id in one step. Early throwaway experiments (Lucene 10.6, one thread, synthetic titles) showed the conflict:

| 2M documents in | Top-10 query, mean / p99, µs |
|---|---|
| 1 index, 8 segments | 113 / 438 |
| 8 indexes, 64 segments | 757 / 1,650 |
| 256 indexes (one a partition), 768 segments | 10,706 / 28,557 |

Filtering one partition out of shared segments ran at 50,000 documents a second, which is 2.5 minutes of CPU for a full partition.

## Choice

One engine for the shard. Small partitions and recent changes share segments, and each document carries its partition. From 1M documents a partition is extracted into segments of its own, which merge only with each other and are exported by hard link.

Segments merge geometrically with a factor of 4. A shard of 2M listings under updates has 4 to 7 of them.

## Lucene's postings format without `IndexWriter`

| Option | Why not |
|---|---|
| `IndexWriter.updateDocument` and near-real-time readers | 5,000 to 8,000 updates a second in the early experiments. |
| `IndexWriter.addIndexes` from the buffer | It does not say which new number each document got, and the columns must be carried across. Its deletes, stored fields, doc values and commits would all be unused. |
| `FieldsConsumer` and `FieldsProducer` directly | Chosen. One `SegmentWriter` serves flush, merge and export, and a segment is a set of files with no commit point. |
| A postings format of our own | Not built. Writing postings is 71% of flush and merge time, and a guess is that half of that could go. It would replace the best-tested part of Lucene to gain about 3% of the main job. |

The first plan exposed every leaf as a `LeafReader`. That fell within minutes: a `CacheKey` cannot be constructed outside Lucene's package, and the searcher wanted only `Terms` and field lengths.

## An id table in each leaf

One table for the shard would find an id in one probe. It would also take about 25 bytes of heap a document, need its own versioning for snapshots and its own checkpoint file, and have every entry rewritten on the writer thread after a merge. A table in each leaf is immutable, memory-mapped, and consistent with any snapshot for free. The price is one probe for each leaf, newest first. A slot is 4 bytes, and the bits that the document number does not need hold a fingerprint, so a miss rarely reads an id. Probing all leaves was a quarter of the writer's time in the mixed workload, so a batch now tries the largest leaf first and remembers where it found each id (journal/storage-speed.md).

Tombstones are documents without fields, placed last in a segment. Flushes, merges, exports and checkpoints then need no second path for them, and they take no heap beyond their version.

## Updates during a merge

A merge could read a snapshot and replay the changes since. But an open snapshot keeps every overwritten value: at 500,000 updates a second, about 30 MB for each second of a merge that lasts a minute. So a merge reads the columns last and without a snapshot, while the writer marks changed documents in an atomic bit set. The merge copies those again until under 1,000 are left, and the writer copies the rest as it swaps the leaves. The longest swap measured at 500,000 listings was 0.7 ms.

## Checkpoints

A checkpoint is a directory of hard links plus the columns. The engine then never needs to know which checkpoints exist: it deletes its own link when the last snapshot lets go.

That had one cost that we did not foresee. After a bulk load the last merges finish after the last checkpoint, which then pins their inputs: 4.7 GB on disk for 1.7 GB of segments, until the next writes. The engine now reports when replaced segments in the checkpoint exceed a fifth of the current ones, and the group writes a new checkpoint.

## Not done

Ordering documents by title length made top-k queries 1.7 times faster in the early experiments. The searcher orders its cached postings by impact instead, which serves every text field, so segments keep arrival order and a merge is a concatenation.

## Later

Partitions no longer get segments of their own (merge-policy.md), and merges order documents by topic (clustering.md).
