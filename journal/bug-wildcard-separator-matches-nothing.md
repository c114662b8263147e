# A wildcard with a removed separator matched nothing

**Found by.** An independent tester (a model).

**How it showed.** With a normalizer that removes hyphens, `AB-??-???` missed `AB-12-345`, so a negated deletion removed all
three documents instead of one. A `match_bool_prefix` of `zzz -` with a whitespace analyzer matched every document. No
release had either bug.

**Cause.** The [fix for `?-*`](bug-wildcard-question-mark-matches-all.md) kept every literal that the filters remove, and no
term contains one. [Normalizing the terms of a query's analyzer](bug-query-analyzer-skips-normalizer.md) could give an empty
prefix.

**Fix.** A wildcard loses such a literal, unless the result has `*` and no literal. A term of a query's analyzer stays as
written if the normalizer would empty it.

**Cost.** A wildcard without `*` can lose all its literals, and then matches every value of its length.

**Test.** `PartialTermTest.patternMatchesNormalizedTerms`.
