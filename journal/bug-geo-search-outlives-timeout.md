# Searches of large arrays ran on after their timeout

Found by an independent tester (a model).

## Symptom

128 distance decays, or 1,000 `geo_distance` clauses, on documents with 10,000 points kept a core busy for over 13 s after a `timeout` of 2 s.

## Cause

A step was bounded by documents, but each clause read all values of each. Ranges, `terms`, `random_score`, sorts and aggregations on arrays did the same.

## Fix

Every loop over a document's array starts at `NumericColumn.getValueCount` or `KeywordOrdinals.visitOrdinals`. Both now poll if the document has several values.

A probe of 40 large requests then measured the CPU time between polls. `random_score` on keywords of 8 KB took 1.2 s, and a disjunction of 900 clauses on nested points 0.25 s, so
both poll too. The longest other gaps were 0.13 s, for wildcards and sorts on such keywords.

## Cost

About a nanosecond for each array. Single values are not affected.

## Test

`PreemptionTest.searchPollsForEachArrayOfEachClause`; 10 of its 12 searches failed before.
