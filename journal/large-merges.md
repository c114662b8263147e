# One segment of 150M listings

## Problem

A node's share of 2 billion listings is 150M. Release 0.3.0 would have split it into three shards, and left a single shard of that size in four segments
of 33M to 49M. Its merge ran on one thread at 5 µs a listing, so 12 minutes, and could take only half of the free disk.

All figures come from a 32-core virtual machine that other work kept busy, with descriptions at 10% of their length. Each is one run unless stated.

## What a listing takes

| Files at 150M | Bytes | Heap of the engine | Bytes |
|---|---|---|---|
| Sources | 185 | Price and date, 8 each; stock and popularity, 4 each | 24 |
| Postings and lengths | 84 | Version and sequence number | 8 |
| Row 31, id hash 12, id table 12 | 55 | Undo heads, block bounds, live bits | about 3 |
| Columns in the checkpoint | 25 | Length codes of two text fields; sets of missing documents | 2.8 |
| Terms | 10 | Bloom filter of the ids | 1.3 |
| Partitions | 1 | Partitions | 1 |
| Sum | 360 | Sum, as measured | 40.5 |

Searches add column indexes (6 bytes for each sorted column, 2.3 for each filtered one), and updates 0.5 to 1 for each updated column. An earlier figure of 135
bytes of heap was of a whole benchmark process, which also holds the search cache, a map of term statistics, and the generator.

Nothing here was shrunk. Price and date would fit 4 bytes each with a scale, but that puts a branch into the hottest gather of a search. The id hash could
be computed from the row, which saves 3% of the files and makes each tie dearer.

## Limits on the way

| Limit | Fix |
|---|---|
| A merge took half of the free disk, so 22 GB of index needed 50 GB free | It leaves an eighth, and at least 4 GiB. |
| From 20% dead, a merge of several segments counted a copy of all sources | It needs only the index, and copies as many source files as fit. |
| Its heap included the column indexes | It builds them only if they fit. |
| A posting's new number shared an int with a code of its length. 150M documents left 8 codes, so the rare short titles were rounded down together, and their score bounds were loose. | Lengths are read from an array of their own. That second cache miss is about 5% of a merge. |
| Nothing bounded the documents of a merge, or the positions of one term, by what an array holds | A billion together. An encoded term is a list of pages. |
| A joiner waits 5 s for a checkpoint's lease, and its source first wrote a new one, for 38 s. The joiner would have turned to the next source, which does the same. Found by reading. | A replica whose last checkpoint was that slow leases the one that it has. |
| The planner split a shard at 50 GB of JSON | 256 GB |

A merge is not in constant heap. The new columns (40 bytes a listing) and the permutation (10) must exist beside the old columns when the leaves are swapped.
Everything else is in steps that together take 20 bytes a document, and end before the columns are allocated. One term is still decoded whole.

## Threads

The profile of a merge is flat: postings 50%, rows and ids 15%, columns 10%, the kernel's writes 8%, and no method over 8%. So the lever was cores.

| Option | Verdict |
|---|---|
| A thread and a file for each field | A new format, and two fields have most of the postings |
| Threads that write at reserved offsets | A term's size is known only once it is encoded |
| Threads encode ranges of terms on the heap, and one appends them | Chosen. Checksums and term records depend on the offset, so the appending thread adds those. The format is unchanged. |

Rows, id hashes, classification, the sort, columns and column indexes are steps of the same `StepRunner`. The merge's own thread runs any step that no helper has
started, so a paused or full executor cannot block it.

| Listings | Build | Helpers | Seconds | CPU seconds |
|---|---|---|---|---|
| 20M, new topics | 0.3.0 | 0 | 105, 99 | 109, 97 |
| 20M, new topics | Steps | 2 | 59 | 123, with the profiler |
| 20M, topics kept | Steps | 2 | 43 | 92, with the profiler |
| 42M from three segments, on a RAM disk | Steps | 5 | 52 | 167 |
| 150M from four segments, 24 GB heap (12.4 GB in use at most after a collection) | Steps | 8 | 148 | 504 |

Release 0.3.0 gave the same answers to 10,000 searches before and after each of the last two merges.

The roofline at 150M is the one thread that writes: 22.5 GB took it 52 s in `write` and `fsync`, and 504 CPU seconds on nine threads are 56. It waited for
helpers for 32 s. The other 60 s are serial: reading the training sample 10, opening the result 6, and a dozen passes of 1 to 4 s.

Topics were learned again after 32M merged documents, which is every large merge. They are now kept until 32M new documents were classified. The large input then
keeps its order, and needs neither classification nor a sort of its postings: the third row against the second.

## Pauses

That 150M merge had collections of up to 180 ms. The encoded ranges that waited for the writer, and the classifier's lists, were small objects that each collection copied.
Ranges are now at most 262,144 postings, and the lists are one array. At 20M with eight helpers on four cores, the most survivors fell from 240 to 128 MB; the longest pause did not
fall (37 and 45 ms), and the ten next went from 8-23 to 6-13 ms.

Open: G1 zeroes a new array without a safepoint. With a heap that was not touched in advance, two safepoints of that merge took 169 and 567 ms to reach, probably for that reason.
Columns in pages would avoid it, and cost every search a load.

## Opening and checkpoints

Opening verifies each file's CRC, decodes the columns, and builds the id filter. Files are now verified in parallel, beside the columns. Skipping the sources' CRC
was rejected: a restart is when a replica can still be replaced from its peers before it answers.

The four segments of 150M opened in 27 s and 91 s of CPU, partly from the disk. A checkpoint takes 38 s, by its limit of 96 MiB a second, and 8 s of CPU. At 22,500 updates a
second one is due every few minutes, so checkpoints write about as much as merges do. A file of changed documents on top of a base would remove most of that, and needs a new format.

A real node with a 24 GB heap opened the one segment in 33 s on four cores, which it shared with the generator. Its live heap a minute later was 8.9 GB, 59 bytes a listing.
That minute was bad: at 500 sub-requests a second, about a tenth were refused for 30 s, with a p99 of up to 10 s. Searches were still building the column indexes, which is the
likely cause. Building them before the node is ready has not been tried.

A whole shard of this size was not copied, for lack of disk space. One file of 4.8 GB arrived intact over the real transport in 24 s, at the default rate limit.

## On an idle machine

`kavra bench merge` with 20M listings and 32 cores, one run: opening 1.8 s; a merge with new topics 17 s (82 s of CPU); with the topics kept 20 s (67); a checkpoint 5.2 s.

The first version of that command started merges by a tiny dead share, and did not end within seven minutes. A merge links source files that are under 20% dead, so its result was probably due again at once.

All figures in this entry precede the co-occurrence file, which adds 25 GB to what a merge of 150M listings writes.
