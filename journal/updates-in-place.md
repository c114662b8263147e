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

One run on an idle AMD EPYC, with one node on four cores, 100,000 listings and bulks of 250. The goal is at most 5 times a price.

| Update | CPU, µs | Ratio |
|---|---|---|
| Price | 6.9 | 1 |
| Status | 23.4 | 3.4 |
| Price beside an unchanged keyword | 23.5 | 3.4 |
| Price with a date in microseconds | 26.7 | 3.9 |
| Numeric array | 27.9 | 4.0 |
| A variant's stock, as a patch of all eight variants | 51.9 | **7.5** |
| Title, which is indexed | 342 | 50 |

On three nodes of four cores, a 16-digit float cost 4.5 times a price, and a sale price **5.2** times. Both runs preceded the change that scans the members before a patch's first change only once.
Of a variant's update, the coordinator's parsing takes 23%, reading the source 18%, and merging, comparing and projecting it 21%. Untried: a hash of each array's text without its numbers, which would spare reading the source.

## Not done

- Adding or removing a variant indexes the listing again.
- A range index and a sorted prefix leave out overridden documents, which are checked one by one. Overrides of variants have no index.
- A move indexes a document that was updated during its copy.
