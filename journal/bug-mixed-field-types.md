# Searches over indices that map a field differently were wrong

**Found by.** An independent tester (a model).

**Symptom.** `search_after` over `float` and `double` skipped documents. `collapse` over `integer` and `long` got 400.
`missing: 0` over a keyword and an unmapped field gave two buckets.

**Cause.** Each index rounded `search_after` to its type, while the merge compared exact values. `include` refused a key
beyond a field's range. An unmapped field took the type of `missing`.

**Fix.** `search_after` keeps its value. That alone is insufficient, because a response shows the float and the double 19.99
alike, so hits of different types are compared by the digits shown. `include` and `exclude` ignore numbers out of range. The
key of an unmapped field is a string, as in OpenSearch, until a merge gives it the type of a mapped index. Comparing a float
with another type formats it.

**Elsewhere.** Over a mapped and an unmapped index, `cardinality` still counts
twice a `missing` that the mapped field converts, such as `"1"` on a long, as OpenSearch 3.5 does. An index compiles its aggregations without the other mappings,
and hashes cannot be converted in the merge. `cardinalityCountsAQuotedMissingNumberOnce` is expected to fail.

**Test.** `ReferenceResponsesIT`: `searchAfterVisitsEachDocumentOfMixedTypesOnce`,
`missingValueOfUnmappedFieldJoinsTheMappedBucket`, "collapse over integer and long" and "missing bucket over keyword and
unmapped".
