# Partial terms skipped character filters, and `regexp` the normalizer

**Found by.** An independent tester (a model).

**Symptom.** With the mapping `ö => oe`, the query string `Möb*` found nothing. Nor did the `regexp` `Acm.*` on a lowercase keyword.

**Cause.** `AnalysisChain` applied no character filter when normalizing. `regexp` was left alone, because lowercasing turns `\D` into `\d`.

**Fix.** Partial terms pass the character filters, except an analyzer's `html_strip`. `PatternNormalizer` normalizes the literals and class bounds of a regular expression. A character in a class that would become several stays as written. A query string now applies a keyword's normalizer once, where it did twice.

**Elsewhere.** 22 kinds of partial term have the hits of OpenSearch 3.5, on a text and on a keyword with a character filter.

**Test.** `PartialTermTest`.
