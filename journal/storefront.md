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

## Not built

- One vocabulary for a node, with a bitmap for each leaf. Lookups of the largest segment's terms gave most of its gain in a tenth of the code.
- Keeping the matches of the facets' pass as the filter of the ranking.
- Facet counts for whole blocks of a category. Live updates would invalidate them.
