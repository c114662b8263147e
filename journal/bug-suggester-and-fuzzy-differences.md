# Three small differences from OpenSearch

**Found by.** An independent tester (a model).

**Symptom.** `min_doc_freq: 2` suggested a word of two documents. An empty fuzzy term matched every short value. With a normalizer that removes `-`, `(AB)+-.*` found nothing.

**Cause.** OpenSearch requires more than that count, and expands no empty term. Every quantifier made a literal count as optional.

**Fix.** Each follows OpenSearch, at no cost. Two further differences stay. A field that the mapping excludes from `_source` is not highlighted, since the manual says
that it is hidden. `a,-b` without a pattern gets 404, where OpenSearch ignores the exclusion, also in a deletion.

**Elsewhere.** Another tester found two more, now fixed. With `prefix_length: 0`, two edits must keep the first character. With `confidence` below 1, a text without candidates is its own suggestion.

**Test.** `ReferenceResponsesIT`: "minimum frequency and empty fuzzy term". Also `PartialTermTest`.
