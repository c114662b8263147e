# A document near 15 MB ended a reindex

**Found by.** The project's own records.

**Symptom.** The largest document that an index request accepted got 413 in a reindex.

**Cause.** The limit counted the encoded operation, with its id, condition and job tag.

**Fix.** For a whole document, `WriteValidator` counts only the source, as the shard does for the result of an update.

**Cost.** None. The coordinator applies the limit, so no replay changes.

**Test.** `JobsIT.documentOfTheLargestSizeIsCopied`.
