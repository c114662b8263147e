# `analyze_wildcard` lost the prefix of some terms

**Found by.** An independent tester (a model).

**Symptom.** `cam*` with a synonym for `cam`, `möb*` with `preserve_original`, and `wi-*` found nothing.

**Cause.** The term was compiled as `bool_prefix`, which makes no prefix of stacked tokens or of a token that does not end
the text. It also always required every word.

**Fix.** `AnalyzedText.analyzePrefix` makes every term of the last position a prefix, and joins words by `default_operator`.
It has no cost.

**Elsewhere.** With `keyword_repeat`, both query strings have the hits of OpenSearch 3.5.

**Test.** `ReferenceResponsesIT`: "analyzed prefix".
