# Storefront pages

## Problem

A results page has typo tolerance, a popularity boost, filters, facets and highlights in one request. No benchmark sent one.

## The traffic

| Share | Request |
|---|---|
| 50% | A fuzzy `multi_match` of title and description, with `minimum_should_match` `2<75%`, times popularity. 15% have a typo. |
| 15% | A category |
| 35% | A completion with `match_bool_prefix` |

Texts, filters and sorts are drawn as in the main job. Pages have four facets, and 40% a `post_filter`. The vocabulary has dense
consonant-vowel words, so a word has more expansions than in English. OpenSearch keeps 50 of them, which makes its work smaller,
and its counts incomparable with the model's.

## Profile

`bench engine --mix STOREFRONT`, 2M listings with full descriptions, before any change: 2.4 ms of query, 0.26 of fetch and 0.09 of compilation.

| Part | Share |
|---|---|
| Expanding words: for each field, number of edits and leaf | 18% |
| Enumerating the matches | 18% |
| Facets: reading four columns and counting | 19%, and 5% to turn counts into buckets |
| Ranking | 21%, half of it scoring every match during the facets' pass |
| Highlighting | 6% |

## Changes

Each row is one pair of simultaneous runs on a machine with a load average of 60 to 100, so only large differences mean anything. All answer hashes were equal.

| Change | Share of the profile, before / after | Query µs, before / after |
|---|---|---|
| A word is expanded once, in the largest segment. Other leaves look those terms up, and index only their further terms. | 9.9 / 5.6 | |
| A `range` facet compares encoded values, skips infinite bounds and shares adjacent ones | 4.6 / 0.6 | |
| The cost of a score grows with its sets, so the facets' pass leaves fuzzy hits to the pruned pass | 11.0 / 3.5, and the pruned pass 4.5 / 14 | |
| Keyword ids are counted without widening them to longs | 9.6 / 9.7: no gain, since the loads miss the cache | |
| The four together | | 2,432 / 2,155 |
| A union with 12 documents a sparse block is evaluated as words (32: 2,002) | | 2,165 / 1,982 |

## Completions

A prefix was united in a bitmap of the whole leaf, however few documents it had, so its cost grew with the index.
`TermUnionLoader` now unites few documents without one. One pair of runs on 20M listings, on the same busy machine, with equal answer hashes:

| Query µs | Before | After |
|---|---|---|
| A new completion: mean, median | 2,437, 1,506 | 1,271, 366 |
| A repeated completion | 1,523 | 754 |
| The whole mix | 4,943 | 4,261 |

## Against OpenSearch

0f560676 and OpenSearch 3.5.0, one command each, by the [method of the performance page](../docs/reference/performance.md#storefront-pages).
The rows are in the order of the runs, of 20 s each.

| System | Offered a second | Answered a second | p50 / p99, ms | Cores | CPU a request, ms | Failed |
|---|---|---|---|---|---|---|
| OpenSearch | 400 | 346 | 5,341 / 7,176 | 12.0 | 45.0 | 1,173 not sent |
| | 200 | 195 | 24 / 215 | 7.4 | 38.2 | |
| | 100 | 101 | 18 / 161 | 3.9 | 38.5 | |
| | 25 | 25 | 23 / 177 | 1.1 | 42.6 | |
| | 600 | 394 | 5,636 / 7,012 | 11.9 | 35.0 | 4,145 not sent |
| | 900 | 278 | 6,685 / 8,389 | 11.9 | 43.8 | 12,336 not sent |
| Kavra Search | 2,000 | 2,008 | 2.6 / 37 | 5.7 | 2.87 | |
| | 1,000 | 990 | 2.8 / 26 | 3.0 | 3.05 | |
| | 2,500 | 2,500 | 3.2 / 39 | 7.8 | 3.12 | |
| | 3,000 | 2,980 | 4.4 / 569 | 9.9 | 3.33 | |
| | 3,500 | 3,254 | 4.7 / 946 | 10.5 | 3.27 | 5,006 with 429 |
| | 4,500 | 3,800 | 4.5 / 1,172 | 10.7 | 2.81 | 14,467 with 429 |

OpenSearch held a p99 of 50 ms at no rate, so there is no ratio of sustained rates. The sustained rate of Kavra Search is 6.3 times
OpenSearch's best rate in overload. Its p99 rises to 569 ms while 2 of 12 cores are idle; [the likely cause](admission.md#searches-that-only-look-expensive) was fixed later.
The loads ran at 15,889 and 41,109 listings a second.

Kavra Search passed every check, including the comparison with the naive model, here and on 100,000 listings.
OpenSearch was not compared with the model, and 738 of its 1,099 read-after-write checks failed, which is waived.

## Not built

- One vocabulary for a node, with a bitmap for each leaf. Lookups of the largest segment's terms gave most of its gain in a tenth of the code.
- Keeping the matches of the facets' pass as the filter of the ranking.
- Facet counts for whole blocks of a category. Live updates would invalidate them.
