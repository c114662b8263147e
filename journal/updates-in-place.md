# Updates in place, field by field

Up to feature version 5, only a patch of plain numbers avoided an analysis. On a listing of 3 KB, a status, a variant's stock, a date with
microseconds or a price beside an unchanged keyword took 320 to 710 µs of CPU, against 7 to 13 µs for a price.

## The design

`InPlacePlanner` compares the new JSON of a patch, a script or a whole document with the stored bytes (`JsonDifference`). It parses a document of only the
changed members (`JsonProjection`) with the ordinary parser, so validation, coercion and `ignore_malformed` have no second implementation.

| What changes | Where it goes |
|---|---|
| One number whose text its column can rebuild | The column, as before |
| Any other text of the source | `SourceEdits`: byte ranges that replace parts of the stored record, composed with the earlier edits |
| A first or cleared value, an array, the numbers of variants | `ColumnOverrides`, which a reader consults only in a column that has any |
| A keyword | An override with a code of the leaf's `KeywordDictionary`. The postings keep the old term. |

Edits and overrides are versioned by the undo log, so a point in time sees its own. Checkpoints, flushes and merges carry them over, and do not fold them into
the record or the postings. The limits below then depend on the log alone, and not on when a replica merged. The next write that is not in place clears them.

## When a write is in place

- The source has at most 64 KB, and its edits at most 256 bytes or an eighth of it, whichever is more.
- Every changed field is a number, date, boolean or point, or a keyword as below. It has no `copy_to`, and is no target of one.
- A nested field has at most one value in each element, the number of elements stays, and it is no `rank_feature`.
- The document has no field that was mapped after it was indexed, and the columns are below their heap limit.

A whole document that equals the stored one is in place too. The empty patch of `_update_by_query` is not, since its purpose is to index again.

Unchanged members are not validated again. Up to version 5 a patch of a price skipped them too, while any other patch got 400 for a stored fraction after `coerce: false`.
Parsing them would make the cost follow the document's size, and would refuse a stock update for a value that the index already holds and that stays searchable either way.

## Keywords

| Option | Result |
|---|---|
| Every keyword in place | Not built. One corrected brand would take that field's filters off the indexes that assume immutable terms. |
| Columns of codes without postings, chosen by the mapping | Not built. An existing index would need a reindex, and a feed that nobody tuned would gain nothing. |
| Overrides over the postings, for fields that change often | Chosen |

`KeywordChurn` counts each field's changes in windows of 10 s of the log's timestamps, and the manifest stores the counts, so all replicas and a replay decide alike.
A field is in place after 128 changes and 2 more for each distinct value, with at most 256 values, for that window and the next. A shard tracks 16 fields.
`update_in_place` in the mapping overrides the choice. Only one term of at most 256 bytes can replace one term, outside `nested`.

A term's matches are its postings without the overridden documents, plus the overrides that have it. Ordinals, live counts and the flat executor are corrected in the same way.

## What was slow at first

The first version compared the source twice, projected it with Jackson, and parsed dates with `DateTimeFormatter`. A variant's stock cost 9.5 times a price, and a
date with microseconds 7.8 times. Composing edits, scanning objects and arrays in `FlatDocumentScanner`, and reading offsets in `UtcInstants` removed most of that.

## Measurements

Two runs on an AMD EPYC, with one node on four cores, 100,000 listings and bulks of 250. Other benchmarks ran on its other cores. The goal is at most 5 times a price.

| Update | CPU, µs | Ratio |
|---|---|---|
| Price | 9.7, 7.2 | 1 |
| Status | 28.7, 28.9 | 3.0, 4.0 |
| Price beside an unchanged keyword | 24.8, 22.6 | 2.6, 3.1 |
| Price with a date in microseconds | 29.9, 30.7 | 3.1, 4.3 |
| Numeric array | 28.4, 24.7 | 2.9, 3.4 |
| A variant's stock, as a patch of all eight variants | 55.1, 55.3 | **5.7, 7.7** |
| Title, which is indexed | 412, 451 | 42, 63 |

In an earlier run on three nodes of four cores, a 16-digit float cost 4.5 times a price, and a sale price **5.2** times.

A variant's update must fall from 55 to 36 µs. The coordinator's parsing takes 21% of it, reading the source 21%, merging 10%, and comparing, projecting and parsing it 16%. Only the decompressor has over 4% by itself.
By those shares, local changes would save about a fifth, which is too little. Untried: a hash of each array's text without its numbers in the record's header, which would spare the last three parts, and needs a new feature version.

On three nodes of two cores, 6,000 status updates a second left 1,500 searches a second without a failure, at a p99 of 9 ms. Price updates gave 7 and 12 ms.

## Not done

- Adding or removing a variant indexes the listing again.
- A range index and a sorted prefix leave out overridden documents, which are checked one by one. Overrides of variants have no index.
- A move indexes a document that was updated during its copy.
