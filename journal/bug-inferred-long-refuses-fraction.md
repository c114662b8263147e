# A price of 19.99 after one of 20 got 400

**How it showed.** The first price mapped the field as `long`, which refused the second. Kafka Connect stalled, or skipped the record and left the document stale.

**Cause.** No type could change, and truncating as OpenSearch does gives wrong answers.

**Fix.** The field becomes `double` if no document has an integer beyond 2^53 in it. It needs feature version 4.

## Deciding that every value is exact

| Option | Result |
|---|---|
| Infer `double` from the start | [Tried earlier](bug-stored-integer-infers-rounding-type.md): it rounds ids. |
| One 64-bit encoding for both | Not built. Beside all doubles below 2^53 it holds integers only up to 4.4e18, so hashes would be refused. Existing fields would not gain. |
| Record in the mapping when a large integer is first written | Not built. Fields of earlier releases have no such record. |
| A logged check on each shard | Not built. A move can carry a value from an unchecked shard to a checked one. |
| Restrict, search, widen | Chosen. It adds no message, and a search already covers each partition once. |

`LongWidening` lists the transitions. The first schema change makes every shard refuse writes that were validated without the restriction. A search then
finds any earlier large integer. A later one must lift the restriction, which advances the epoch, and the controller ignores a widening of an older epoch.
One more search precedes the restriction, or a stream with both kinds of value would change the schema twice for each pair.

## Re-encoding

A replica re-encodes the column when it applies the schema. Each leaf is replaced by one that shares its content and other columns, so open snapshots and
checkpoints keep their longs, caches start empty, and a running merge is discarded. The manifest (version 5, written only then) lists the widened fields,
so an export or a backup from before the change is re-encoded when it is attached. Shards do not serve the previous epoch, so no search mixes both types.
`_source` keeps its text. A `search_after` with the missing value of a `long` continues at that of the `double`.

## Checked

Three nodes and four shards took 8,468 updates and 4,651 sorted searches with aggregations in 45 s, while 40 fields were widened, 20 more raced fractions against large integers,
45 moves started, two nodes were killed and five backups were taken. No checked answer was wrong. Afterwards every source equalled the acknowledged writes.
Its check of the columns proved nothing, because `docvalue_fields` is derived from the source.

Two later runs, of 180 and 130 s, had nine kills, nine pauses, eight network cuts, 63 started moves and six rollovers, while 100 fields were widened. Each of their 5,074 searches
agreed with the history of 48,261 acknowledged writes, as did every source before and after a crash of all nodes. The second read the columns as sort values, also in five restored
backups, and each equalled its source. Reading the code found what no run did:
a [lost write](bug-replay-uses-later-rules.md), [skipped hits](bug-widened-index-skips-hits.md), a [stalled bulk](bug-refused-widening-stalls-bulk.md)
and [changed values](bug-widened-field-changes-integers.md).

## Limits

- The writer pauses while it re-encodes. On one shard of 4M documents, the first fraction of three fields took 208, 200 and 123 ms. The column grows from 4 to 8 bytes a document.
- A new field that has a fraction in its first request is an ordinary `double`, as before, and rounds large integers.
- An inferred `float` is not widened, because its column has lost digits that a `double` would need.
- A refusal holds for the rest of its bulk, and is decided before the earlier items have applied. An exact order needs a search after each of them.

**Test.** `WideningIT`, `WidenedColumnTest`, `WideningScenarioTest` and `InferenceContextTest.fieldOfAStoredIntegerAcceptsTheFractionOfAnotherStoredDocument`.
