# A flush or a widening ended a point in time

Found by an independent tester (a model). Pages got 404 within seconds after an import, after 6,000 inserts, or after one update with a fraction.

## Cause

Every removed leaf was charged in full against the limit for overwritten values, a fifth of the write buffer's. A flush removes buffer chunks of up to five times that.
A widening replaces every leaf with the field, although the successor shares the files and all other columns.

## Fix

- A widened leaf is charged for its replaced columns. What it shares is charged once, when the last successor is removed, also in the node's heap accounts.
- Flushed chunks have their own limit: a quarter of the heap, or what the other accounts leave.
- A creation gets 429 while its chunks that wait for a flush take over half of that. The other half is for growing chunks.

## Cost

Points in time can keep more heap, which lowers the limit of the write buffer meanwhile. One that outlives the flushes of many shards' full chunks can still pass the new limit.

## Test

`PointInTimeLimitsTest` and `WidenedColumnTest`. On node processes, the long test `PointInTimeIT.pagesStayTheSameThroughFlushesAMergeAndAWidening`.
