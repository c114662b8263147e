# Looking numbers up

## Problem

A selective `term`, `terms` or `range` scanned its column: the 16 bitmaps of the [range index](range-filters.md) leave a sixteenth of
the documents to probe, and `terms` had a filter of 64 bits that 50 values filled. At 20M listings, 50 ids took 534 ms.

## Options

| Option | Bytes a value | Verdict |
|---|---|---|
| A hash table, or documents sorted by value | 4 to 8 more | A second structure that updates must maintain. A sorted order breaks when a value changes in place. |
| The buckets of the [value index](sorting.md) as they were | 0 | At 42M, 50 ids would probe about 190,000 documents, for 1 ms or more. |
| **The same, with a byte for each entry that divides its bucket into 256 cells** | 1 | Chosen. 50 ids read 190 KB in sequence and probe about 1,000 documents. |

The index only lists candidates. The snapshot's column decides, so updates and old snapshots need no new rule. Sparse and multi-valued columns
are indexed through `ColumnEntries`.

**When it leads.** A scan ends once the count has reached its limit, so a lookup of all m matches wins only while m² < limit × documents / 12.
A conjunction that has a rarer clause probes the column instead.

**When it is built.** Numbers have no statistics, so the scan itself is the evidence: once it has tested a 64th of a leaf and found few matches,
it builds a part of the index for each further document. About eight scans complete it, and merges then build it in advance. A condition
that is broad, or behind a selective text, never causes one.

**Classification.** The coordinator assumed that a numeric condition matches everything. It now assumes that a field with the value v has about v distinct
values. That underestimates a common price or year, which the scheduler corrects by measured CPU.

## Results

`kavra bench features --features numeric`, mean CPU µs with parsing and the fetch, under two updates a search, on a shared machine. The ids are
creation times. The last column has three rounds, during which the write buffer grew from 6,000 to 25,000 documents.

| | 0.3.0, 20M | 20M | 42M |
|---|---|---|---|
| One id | 40,748 | 62 | 76, 91, 99 |
| 50 ids | 534,302 | 301 | 399, 435, 486 |
| 50 ids in stock, by price | 677,485 | 327 | 536, 476, 542 |
| An hour | 42,072 | 304 | 687, 741, 755 |
| A day | 45,498 | 828 | 396, 425, 448 |
| A week | 1,511 | 148 | 86, 101, 120 |
| One cent | 39,781 | 380 | 1,024, 944, 963 |

0.3.0 ran only 60 searches a row, too few to finish its range index, which would have shortened all but the two rows of 50 ids. Through HTTP on 4M listings,
where it had finished, one id went from 2.9–3.7 ms to 0.36–0.42, 50 ids from 109–114 to 0.59–0.71, and a cent from 3.8–5.2 to 0.38–0.49, with equal answers.

| Change by itself | Before | After |
|---|---|---|
| Eight cells a comparison, and overlapped loads of buckets and documents: 50 ids at 42M, µs | 576 to 631 | 399 to 486 |
| Finding the buckets of 256 values at once: the build at 42M, s | 8.1 | 2.0 |
| Equal scores are ranked from the id table, without the tie key of every match: a day at 20M, µs | 3,688 | 716 |

At 10 GB/s and 20 ns an overlapped miss, 50 ids need about 60 µs. Parsing them as dates takes 90, and the scan of the growing chunk about 7 for each
1,000 documents.

## Cost

The index takes 5.1 bytes a value, 2 more during its build, and 4 to 6 for each update until half as many updates as values replace it. A column that is
sorted by had 4 of those 5 already. An update of an indexed column of 42M takes 140 to 210 ns more, without prefetching. Other columns pay nothing.
The main job at 20M took 208, 208 and 224 µs, against 230, 215 and 225, with equal answers.

## Left open

- After a restart, the first eight lookups of a column scan it.
- The growing buffer chunk is always scanned.
- Updated documents have no cell, so all those of a bucket are candidates.
