# A recovery rounded large integers

Found by an independent tester (a model). A term query for 2^60 + 3 matched ten documents, and `_delete_by_query` deleted them.

## Cause

The search that allows a widening had run on the lost log. The survivor still had the integers, and re-encoded them as doubles.

## Fix

Before a widening, the engine marks the field as omitted in each live document with such an integer. A search that reads the field and may match the document gets 503, which names it, until the
document is replaced or deleted or that field is updated. The mark changes no write's outcome, so it needs no feature version. From version 5 on, a value that was updated in place is first written into its source, which would otherwise be rounded too.
Skipping the schema change would leave the shard refusing every request.

The first fix lost the mark whenever the document was parsed again, because the parser skipped the integer as an invalid value, and searches then missed the document. That happened in a move, and in the widening of a
second field on the replicas that had its value in place. The parser of stored documents now marks the field too.

## Cost

A widening reads the column once more if its bounds are unsafe or it is nested.

## Test

`WidenedColumnTest`: `unsafeIntegerKeepsItsSourceAndIsNotSearched`, `wideningOfASecondFieldKeepsTheFirstUnsearched` and `movedUnsafeIntegerIsNotSearched`.
