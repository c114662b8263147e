# A keyword above `ignore_above` was highlighted

**Found by** an independent tester (a model).

**How it showed.** A `prefix` query marked a value that it cannot match. OpenSearch leaves it out.

**Cause.** The highlighter read every value of the source.

**Fix.** It skips the values that indexing ignores.

**Cost.** None.

**Test.** `ReferenceResponsesIT`, "highlight of an ignored keyword".
