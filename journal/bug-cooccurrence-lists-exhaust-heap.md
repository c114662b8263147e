# Match lists of the co-occurrence index were not reserved

Found by an independent tester (a model).

## Symptom

Six counting searches with 500 two-word clauses ended the node.

## Cause

`TermIntersection` kept the matches of every clause in no account.

## Fix

It reserves its list as that grows, and the copy that it returns.

## Cost

The lists stay reserved until the search ends, so such searches get 413 or 429.

## Test

`CooccurrenceSearchTest.listedMatchesAreReserved`.
