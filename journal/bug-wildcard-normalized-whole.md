# A normalizer removed the operators of a wildcard

**Found by.** An independent tester (a model).

**Symptom.** With a normalizer that strips punctuation, `AB-*` became `ab`, so deleting all but `AB-*` emptied the index.

**Cause.** The whole pattern passed the filters before it was parsed, in `wildcard` and in the wildcards and regular expressions of `query_string`.

**Fix.** `PatternNormalizer` filters each literal and escapes the result. `trim` applies only to the ends of a pattern, or `* *` would match everything. As in OpenSearch 3.5, an analyzer's `pattern_replace` token filter no longer applies to partial terms. `truncate` still does, since a probe showed that OpenSearch applies it.

**Test.** `PartialTermTest`.
