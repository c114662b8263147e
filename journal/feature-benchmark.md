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

## On an idle machine

08244df0 and OpenSearch 3.5 on a 32-core AMD EPYC virtual machine, with both sizes side by side for 475 s. Each node had 7 cores and a fixed heap of 8 GB, and each client 2 cores.
OpenSearch also got huge pages and a fixed number of compiler threads, as Kavra Search has. After the load, each pass was `bench compare --reuse --warm-up-rounds 0`
with a new seed, so a text is new only within its pass. Each pair of figures is Kavra Search, then OpenSearch.

| Listings | Pass | Rounds | Geometric mean of the rows, CPU µs | Process CPU, s | Of that, JIT compilers, s |
|---|---|---|---|---|---|
| 2M | Start and load, 160 s | | | 282; 653 | 38; 58 |
| | 1 | 3 | 2,320; 17,044 | 40; 109 | 17.8; 53.1 |
| | 2 | 3 | 1,064; 7,210 | 24; 58 | 3.9; 14.9 |
| | 3 | 3 | 1,024; 6,057 | 22; 52 | 2.3; 6.5 |
| | 4 | 2 | 856; 5,261 | 14; 35 | 1.1; 4.2 |
| 4M | Start and load, 213 s | | | 464; 1,066 | 39; 60 |
| | 1 | 3 | 3,108; 34,302 | 45; 175 | 18.5; 52.6 |
| | 2 | 3 | 1,364; 18,301 | 25; 128 | 4.3; 14.6 |
| | 3 | 2 | 1,109; 7,190 | 15; 34 | 1.6; 5.4 |
| | 4 | 1 | 1,057; 6,184 | 7; 16 | 0.5; 1.7 |

[The table](feature-speed.md) has the unweighted mean of passes 3 and 4. Neither system was fully warm. From 2M to 4M, the geometric mean
grew 1.16 times for Kavra Search and 1.20 times for OpenSearch.

- Under a ratio of 2 on 2M: numeric range of a week (1.6); date_histogram aggregation, scan (1.7); get (1.5); scripted update (1.8).
- On 4M: wildcard (1.9); regexp (1.9); _explain (1.3); get (1.0); scripted update (1.0).
- Single rows are noisy, since the CPU clock ticks every 10 ms. The ratio of `wildcard` on 2M was 1.4 and 3.1 in the two passes, and that of `match_phrase` on 4M was 7.9 and 1.0.
- CPU is not latency. The `date_histogram` scan on 2M took 43 ms against OpenSearch's 38, which used more than one core for it.

## Untried

- 20M listings, and enough rounds for compilation to end.
- An infix `wildcard` reads the whole dictionary. The letter bitmaps of [fuzzy words](fuzzy-expansion.md) could select its terms.
- `composite` over all documents reads them all, at 20 ns each. The page's last key could restrict the query.
- `date_histogram` over a range takes 25 ns a document. The value index could count whole buckets.
