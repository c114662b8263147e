# Nested `min_score` queries exhausted the heap

Found by an independent tester (a model).

## Symptom

One search of 1.8 KB with 29 levels of `function_score` and `min_score` ended every replica in turn.

## Cause

Each level intersected its inner matcher with a competitive matcher that contained it again, and scored the inner query twice.
Clauses and work doubled with each level, and nothing polled.

## Fix

`MinScoreScorer` applies the threshold to the scores, keeps one probe for all levels, and caches that probe's scores for a batch.
`Conjunction.intersect` and the probe poll.

A first version still pruned at every level. A sum asks a clause for several competitive matchers, so 14 levels between `bool`
queries allocated 203 MB. A `min_score` around another one now prunes nothing.

## Cost

A hash lookup for each probed document, and no pruning by an outer `min_score`. Neither was measured.

## Test

`SearchAllocationTest.nestingWithMinScoreIsNotExponential`, for twelve compound queries.
