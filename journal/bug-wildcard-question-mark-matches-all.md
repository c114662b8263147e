# A wildcard with `?` and `*` matched every value

**Found by.** An independent tester (a model).

**How it showed.** With a character filter that strips punctuation, `_delete_by_query` for `sku:?\-*` deleted every document.
No release had this bug.

**Cause.** The first [fix for removed literals](bug-regexp-anchored-char-filter.md) kept a wildcard as written only if
nothing but `*` would remain.

**Fix.** It stays as written if the result has `*` and no literal. A first attempt kept every literal, which [broke
`AB-??-???`](bug-wildcard-separator-matches-nothing.md).

**Cost.** None known.

**Test.** `PartialTermTest.literalThatFiltersRemoveMatchesNothing`.
