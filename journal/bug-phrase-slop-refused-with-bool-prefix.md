# `query_string` refused `phrase_slop` with the type `bool_prefix`

**Found by** an independent tester (a model).

**How it showed.** The search got 400. OpenSearch applies the slop to its quoted phrases.

**Cause.** The check of `multi_match` also ran for `query_string`.

**Fix.** Only `multi_match` has the check.

**Cost.** None.

**Test.** `ReferenceResponsesIT`: "phrase slop beside a prefix".
