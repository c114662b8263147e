# A search copied a frequent term of the write buffer in one step

Found in the project's own records.

## Symptom

Beside a flood of sloppy phrases, that copy had a quarter of the workers' samples, and could be neither paused nor cancelled.

## Cause

All entries of the term were copied into one array and decoded, from the second search on under the lock of `GrowingPostings`.

## Fix

`TermFollower` decodes about 32,768 entries at a time, and the search polls between those parts, outside the lock. A search keeps the positions in pages of 256 KB, so that no step allocates them all.

## Cost

A term with over 65,536 repeated positions in one chunk is read through a page table. That was not timed. The occurrences in one document are still one step.

## Open

The first value beyond 32 bits still copies a whole column on the writer's thread, which took 47 and 119 ms for 10M entries. Pages would add a load to every read of a column, in filters, sorts and facets,
and were not tried. `PreemptionTest.updateWidensOnlyAPartOfAColumn` is expected to fail.

## Test

`PreemptionTest.searchCopiesAFrequentTermFromTheWriteBufferInParts`, and `LongBufferedTermTest` for the results.
