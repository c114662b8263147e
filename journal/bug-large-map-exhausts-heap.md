# Writes with long new field names exhausted the heap

**Found by.** An independent tester (a model).

**How it showed.** Each write created an index with 990 fields of 990 characters. A node with 256 MB exited at the
24th.

**Cause.** Only the numbers of indices, fields and aliases were limited, and every node holds every definition.

**Fix.** `DefinitionLimits` refuses a change with 400 if the estimated memory of all definitions would pass a quarter
of the controller's heap, or if one schema would not fit a shard's log entry. Deletions and small changes of settings
or aliases always pass.

**Failed attempt.** An estimate from bytes and fields alone: indices with 200,000 short stop words, or with many small
objects in `_meta`, still exhausted a heap of 256 MB. The estimate now counts every token.

**Cost.** A small heap now limits the number of large definitions. A node with a much smaller heap than the
controller's is not protected.

**Test.** `DefinitionLimitsTest` and `LargeDefinitionScenarioTest`.
