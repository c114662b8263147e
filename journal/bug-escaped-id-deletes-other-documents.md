# An escaped space in an id selected other documents

**Found by** an independent tester (a model).

**How it showed.** `_delete_by_query` with the query string `_id:1001\ 42` deleted `1001` and `42`, and kept `1001 42`.

**Cause.** Lucene joins adjacent terms with spaces and removes the escapes. `QueryStringExpander` split the result at every space.

**Fix.** It takes the ids from the parser's tokens.

**Rejected.** Never splitting, as in OpenSearch: a deletion by `NOT _id:(1 2)` would then take both documents.

**Cost.** None.

**Test.** `SearchFeaturesTest.queryStringSplitsIdsOnlyAtUnescapedSpaces`.
