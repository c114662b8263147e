# An analyzed prefix without tokens was dropped

**Found by** `RandomRequestsIT`, with a new seed.

**How it showed.** With `analyze_wildcard`, the `simple_query_string` `red + &*` matched `red`. OpenSearch matches nothing.

**Cause.** It was treated as a stop word, which is right only for `query_string`.

**Fix.** Such a prefix matches nothing.

**Cost.** None.

**Test.** `ReferenceResponsesIT`, "analyzed prefix without tokens".
