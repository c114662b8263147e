# `minimum_should_match` changed how `query_string` was analyzed

**Found by.** An independent tester (a model).

**Symptom.** With that option, `sofa bed` lost its synonym and `Oak Tree` no longer matched the keyword. Phrases ignored
`most_fields`.

**Cause.** An operand was opaque to Lucene's parser, so the text was split at whitespace to give the option something to
count. The tie breaker of `simple_query_string` was applied to both queries.

**Fix.** Operands are analyzed while parsing, and the words of a single field become clauses of the parser's result, which is
compiled directly. Each text is now analyzed once less.

**Test.** `ReferenceResponsesIT`: "query string options".
