# Searches over indices that map a field differently were wrong

**Found by.** An independent tester (a model).

**Symptom.** `search_after` over `float` and `double` skipped documents. `collapse` over `integer` and `long` got 400.
`missing: 0` over a keyword and an unmapped field gave two buckets.

**Cause.** Each index rounded `search_after` to its type, while the merge compared exact values. `include` refused a key
beyond a field's range. An unmapped field took the type of `missing`.

**Fix.** `search_after` keeps its value. That alone is insufficient, because a response shows the float and the double 19.99
alike, so hits of different types are compared by the digits shown. `include` and `exclude` ignore numbers out of range. The
key of an unmapped field is a string, as in OpenSearch, unless [another index maps it](bug-aggregation-over-unmapped-index.md). Comparing a float
with another type formats it.

**Test.** `ReferenceResponsesIT`: `searchAfterVisitsEachDocumentOfMixedTypesOnce`,
`missingValueOfUnmappedFieldJoinsTheMappedBucket`, "collapse over integer and long" and "missing bucket over keyword and
unmapped".
