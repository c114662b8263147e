# An index without the aggregated field gave `missing` another meaning

**Found by.** Independent testers (models).

**Symptom.** One of two searched indices lacked the field. `cardinality` counted a `missing` of `"1"` twice. A `date_histogram`
put `20260316` in 1970. Below `terms`, keys were strings in some parent buckets and numbers in others. Of 690 generated
aggregations, 163 differed from those of one index with the same documents. OpenSearch 3.5 has the first two errors too.

**Cause.** Each index compiled its aggregations alone, and guessed the type of an unmapped field from `missing`.

**Failed attempt.** The merge converted keys. It ran only where two results shared the parent bucket, and could not convert
hashes, rounded dates, or the effect of `include` and of bounds.

**Fix.** The coordinator sends the definition of each aggregated field that only some indices map (`FallbackFields`), and the
others compile with it. The conversions are removed. All 690 aggregations are now equal. If no index maps the field, a bound
that the default format cannot parse gets 400, as in OpenSearch.

**Cost.** One byte in each query message, and the definitions where they are needed. Nothing stored changes.

**Test.** `ReferenceResponsesIT`: `indexWithoutTheFieldAggregatesLikeDocumentsWithoutAValue`,
`cardinalityCountsAQuotedMissingNumberOnce`, "invalid bound of an unmapped date".
