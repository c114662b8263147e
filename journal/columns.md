# Columns

## Problem

85% of updates change only numbers. They must not touch the inverted index, yet a search must read one consistent version of each document (I5) with no lock, and `_source` must show the new value as it was written.

## Options

The first three rows are from early throwaway experiments on 8M documents.

| Option | Update | Read | Verdict |
|---|---|---|---|
| Lucene's `updateNumericDocValue` | 95% of a core at 2,000 a second; 164 ms a refresh | | Far too slow. |
| Overwrite an array | 0.1 µs | One load | A search could filter on one price and return another. |
| Copy-on-write radix tree with 64-entry leaves | 0.6 to 0.9 µs for one column | Three dependent loads | The starting design. Dropped before it was built, for the reason below. |
| Immutable array and a delta log, rebased at 2% | Not measured | One load, then a lookup if marked | The newest snapshot, which nearly every search uses, is the one that pays. A rebase copies the column every second. |
| Overwrite an array, and keep old values in an undo log | No allocation but 16 bytes of log | One load, and one from a table 1/32 the size | Chosen. |

The reason against copy-on-write is garbage collection, and it is an estimate, not a measurement. An update changes a value, the version and the sequence number, so it copies about 2 KB. At 50,000 updates a second every page of a 2M-document column is replaced in under a second, so the whole column is always young, and every young collection copies some 80 MB. We later measured 35 ms for collections that copied that much buffer, and the latency limit is 50 ms.

## The undo log

A snapshot is a position in the log. Each block of 64 entries has the position of its newest undo record. A reader loads the value, then that position, and only if the block changed after its snapshot does it copy the block and revert it from the log. It keeps the last reverted block, so an old snapshot scanning a column pays once a block. The log is truncated at the oldest open snapshot.

The same array type holds the live-document bits and the versions. Entries are 4 bytes until a value needs 8. The benchmark's four numeric fields, version, sequence number and flags take 33 bytes a listing after loading, and 45 with the dead documents of a long run.

A whole price or stock update, with decoding and the id lookup, takes 0.9 µs of writer time at 1M listings (`kavra bench storage`).

`ConcurrentSnapshotTest` moves stock between documents while readers check that the total is constant, through flushes, merges and a change from 4-byte to 8-byte entries.

## Values as written

| Option | Why not |
|---|---|
| Print the stored number | `19.90` comes back as `19.9`, and a float field's `19.99` as `19.989999771118164`. |
| Keep each updated literal | 8 more bytes a value, and a second store for longer ones. |
| Keep a 4-bit format, such as "two decimals" | Chosen. |

The coordinator renders the value in the candidate format and compares the result with the client's bytes. If no format matches, the update takes the general path and rewrites the document. So a mistake in a renderer can cost speed, never a wrong source.

Equal column values do not prove a no-op: a long field stores 2 for both `2.7` and `2`. In that case the source decides. That read was 17% of the time of price and stock updates, because stock is often set to 0 again, so an equal value with an equal format now answers without it.

## Sparse fields

A flat column costs 4 or 8 bytes for every document of a leaf, so 500 attributes that each belong to one category took 2 KB a listing. Storing such a field like array values, as an immutable sorted list, was rejected: whether an update is applied in place would depend on how a replica happened to merge, and the replicas' counters would drift apart.

Instead a segment in which fewer than one document in eight has the field keeps a sorted list of those documents, and the same versioned arrays with one entry for each. Updates and snapshots work as before, after a binary search. Memory breaks even at one in two, but the search makes reads several times slower, so the threshold is lower. With 300 fields and one value a document, `SparseColumnTest` requires under 30 bytes a document, where flat columns take over 1,200.
