# An exclusion dropped an alias's filter

**Found by** an independent tester (a model).

**Symptom.** `_delete_by_query` on `shop-a,-test*` emptied the index, although `shop-a` has a filter.

**Cause.** Indices and filters came from two readings of the expression. For one, `-test*` excludes only after a pattern; for the other it always did. No remaining name then meant no filter.

**Fix.** `IndexNameResolver.parseTerms` decides once what is an exclusion, and an index is selected exactly if `selectNames` leaves it a name. Asking for the filter of an index without one is an error.

**Test.** `IndexExpressionTest` tries all 20,736 lists of four terms from twelve filtered aliases, patterns and exclusions: none selects a whole index.
