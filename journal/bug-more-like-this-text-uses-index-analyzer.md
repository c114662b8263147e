# `more_like_this` analyzed a text with the index analyzer

**Found by.** An independent tester (a model).

**Symptom.** With an `edge_ngram` index analyzer, `sofa` also found `socks`. With search-time synonyms, `tv` missed `television`.

**Cause.** `ExampleTerms` used the field's index analyzer for every example. That is right only for documents.

**Fix.** From feature version 5 on, a text in `like` or `unlike` uses the search analyzer of the first field. If that is unmapped, it uses the
default search analyzer of the index, as OpenSearch does. The first mapped field had decided, so a keyword made the whole text one term.

**Cost.** The hits of such a query change at the finalization.

**Test.** `MoreLikeThisTest.textUsesTheSearchAnalyzer` and `textIsTokenizedIfTheFirstFieldIsUnmapped`.

**Intended difference.** A document in `unlike` also removes words of a text in `like`.
