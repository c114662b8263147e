# A misspelled exclusion changed the index that it was meant to spare

**Found by.** A generated comparison with OpenSearch, and an independent tester (a model).

**How it showed.** `POST /shop-*,-shop-lvie/_delete_by_query` also emptied `shop-live`. OpenSearch answers 404.

**Cause.** Only the selected names of an expression had to exist.

**Fix.** By-query requests, the source of a reindex, and changes of mappings, settings and blocks, get 404 for an unknown excluded name. Reads still accept it: their answer is right,
and lists that were written for OpenSearch exclude indices that only it has. With `allow_no_indices=false`, a leading `-name*` is now a pattern without a match.
Alias actions resolve their indices separately. They too get the 404, and had also ignored the exclusion of an alias.

**Cost.** Such a change confirms the cluster map first.

**Test.** `ConnectorRequestsIT.changeWithAMisspelledExclusionGets404`, `aliasIsNotAddedToTheIndicesOfAnExcludedAlias` and `IndexExpressionComparisonIT`.
