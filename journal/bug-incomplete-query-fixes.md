# A regular expression with a nested alternative kept its separator

**Found by** an independent tester (a model).

**How it showed.** With a normalizer that removes `-`, `(AB|CD)-(x|\d+)` matched nothing.

**Cause.** The [rule for removed literals](bug-regexp-anchored-char-filter.md) ignored the depth of a `|`.

**Fix.** `RegexpBuilder` tracks groups, and decides for each outermost alternative.

**Not changed.** Two cases of the report, in which OpenSearch is inconsistent itself, are [listed](../docs/reference/compatibility.md#differences): bounds
in a bucket that only an index without the field has, and two filter names in `_analyze` without an index.

**Cost.** None.

**Test.** `PartialTermTest`.
