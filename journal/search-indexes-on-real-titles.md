# The search indexes on real titles

The co-occurrence index, sorted prefixes and numeric lookups were tuned on generated listings. This check used 19,406 titles of the
Icecat catalogue, repeated with random additions, and queries drawn from single titles, whose words are strongly correlated.

## Answers

About 11,000 random requests were compared with exhaustive searches of an engine without co-occurrence indexes, on 66,000 and 200,000
documents. They had filters, sorts, paging, `collapse`, nested fields and aggregations, and ran during updates, on old snapshots, and after
a move, a restart, a widening and changes of the scoring function. They found [one bug](bug-fuzzy-base-score-unbounded.md).
Another 2,851 fuzzy requests, with non-ASCII words of up to 90 code points, equalled searches without the fuzzy term index.

## Speed

Release 0.3.0 and this engine ran the same 344 request shapes on 600,000 documents, one core each, at the same time and beside other work.
All ids, scores and counts were equal, except those of fuzzy texts, whose scoring changed. The sum of the shapes' CPU times fell from
665 to 345 ms, and from 700 to 326 ms in an earlier run with another seed. But 52 shapes (42 in that run) took over 1.3 times as long.
Each cell has the mean CPU µs of 12 new queries, in rounds 5, 6 and 7. The filter is a `post_filter` on one number, which keeps 1.5%.

| Search | 0.3.0 | Now |
|---|---|---|
| Five words, `minimum_should_match` 70%, with the filter | 84 / 111 / 112 | 280 / 382 / 311 |
| Both of two words, with the filter | 114 / 67 / 59 | 300 / 147 / 170 |
| Either of two words, with the filter | 191 / 208 / 201 | 345 / 387 / 351 |
| A keyword `term`, with the filter | 107 / 137 / 146 | 283 / 314 / 330 |
| A phrase, collapsed by brand | 282 / 467 / 190 | 660 / 1,327 / 438 |
| A phrase, `from` 500 | 343 / 469 / 238 | 781 / 861 / 456 |
| Any of three words in two fields, by price | 251 / 292 / 306 | 435 / 465 / 479 |
| Any of three words, `boost` 0 | 4,097 / 2,856 / 3,645 | 6,446 / 5,830 / 6,472 |

None was profiled. The keyword row uses no co-occurrence index, so the first guess was the lookup of the filter's 9,000 candidates.
A third run, of only the filtered shapes, repeated the slowdown but did not support that guess: with `ValueResolver.CANDIDATE_COST`
at 100, which rules the lookup out, they were no faster.

## Planted bugs

The tests caught 11 of 14 one-line bugs. `EqualScoresTest` and `correlatedWordsMatchMoreOftenThanEstimated` now catch two more: a tie key
taken from a hit with a lower score, and an unsorted list in `CooccurrenceMatcher`. `CooccurrenceSearchTest` still misses `>=` for `>` in
`PrefixTierSource.isRankingComplete`, which needs a prefix that ends exactly at the threshold.

## The selective filter

Profiles of the filtered shapes found three causes. A lookup listed its 9,000 candidates although the text had barely more matches. The co-occurrence tiers
scored 2,048 documents before they first compared their cost with a scan. And each of those was scored before the filter, which is right only if the threshold rises.

A lookup now needs a lead four times as dense, and a filter that keeps at most 8% is applied before scoring and makes the tiers compare costs at once.
The machine was too busy for times, which varied twofold between runs. Relative to the statistics step, whose work is the same, three shapes together
went from about 1.7 times the time of 0.3.0 to 1.3. Phrases with `collapse` compare positions in the tiers, for their frequencies and in the count, and are unchanged.

The documents of a term's sorted prefix are no longer probed for that term. In a profile at 150M listings, probes by unions were 7% of the leaf search.
At 20M, sorted searches fell from 0.716 to 0.703 times the others, which is within the noise.

The random searches also met a race in `SharedBuilds`, once in 50,000: a build that finished between two reads of its state failed the waiting search. No test forces that order.
