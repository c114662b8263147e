# Timing each feature with new values

## Problem

The old feature table repeated 135 texts over 194,000 documents that never changed. Caches answered most rows, and a scan of that index cost
less than the HTTP request.

## The benchmark

| Question | Choice | Not chosen |
|---|---|---|
| The systems | Two running nodes, in turns of 100 ms | Separate runs: this machine's speed changes by half within minutes. |
| Updates | The same batch to both, once a second, and a refresh | A background stream adds its CPU to every row, and the two indices would differ, so that counts could not be compared. |
| Requests in a turn | One sequence, for as long as the turn lasts | An equal number leaves the faster system under one tick of the CPU clock. |
| CPU | That of the process, by its pid | OpenSearch caches its own figure for a second. |
| The rows | One text file, which `bench features` also runs in a single shard | |

The process's CPU includes compilation. After four warm-up rounds a plain search still showed 1.9 ms, so short runs only rank the rows.

## What it found

Mean CPU µs of `bench features` on 42M listings as one of 48 shards. One run each, at a load average of 60 on 32 cores, with few searches: only
the large factors mean anything.

| Row | Before | After | Cause |
|---|---|---|---|
| Numeric `term` | 395,000 | 890 | Below |
| 50 numeric `terms` | 335,000 | 1,100 | Below |
| A range of one cent | 52,000 | 1,500 | Below |
| Sellers of a category | 158,000 | 105,000 | Each search allocated and scanned a count for every seller of the segment. Few values are now sorted instead. A shard still creates a bucket for each seller that occurs. |

**Numeric lookups were scans in any segment with a deleted document.** A lookup gives way to a rarer clause of its conjunction, but it was compared with
the rarest of all clauses, itself included. The live documents are such a clause. Regions use the same lookup. Answers were right, so no test
noticed, and the test of the index checked only that it was built. `NumericLookupTest.conjunctionKeepsTheLookupThatIsItsRarestClause` now checks the plan.

`min_score` scored every match in order to count. Its limit now also prunes, as a threshold does.

`cardinality` had the same array as the facet. A hash table in its place took 113 ms against 64 in runs that are not comparable; the profile then showed the cache
misses on the terms, which a batch now overlaps.

With only the numeric rows and 12,000 searches of each, a `term` took 179 µs and 50 `terms` 738, of which 100 were parsing. The goal for the latter is 500; the machine was as busy.

## Beside OpenSearch

2M listings, one run at a load average of 50 to 65. The median of the 95 rows took a quarter of OpenSearch's CPU. Six missed half: `get` and `wildcard` (ratio 1.1),
`regexp` (1.5), `match_bool_prefix`, and numeric ranges of a day and a week (1.8 to 1.9). Before the fix of the lookups, six rows were slower than OpenSearch.

Counts differed in seven rows. With `max_expansions` 500, 40 fuzzy texts and 40 phrase prefixes all agreed. Under `min_score`, the six differences that we
inspected had scores 0.1 to 0.4% apart, as OpenSearch counts deleted documents in its statistics.

## Untried

- An infix `wildcard` reads the whole dictionary. The letter bitmaps of [fuzzy words](fuzzy-expansion.md) could select its terms.
- `composite` over all documents reads them all, at 20 ns each. The page's last key could restrict the query.
- `date_histogram` over a range takes 25 ns a document. The value index could count whole buckets.
