# `more_like_this` analyzed a text with the index analyzer

**Found by.** An independent tester (a model).

**Symptom.** With an `edge_ngram` index analyzer, `sofa` also found `socks`. With search-time synonyms, `tv` missed `television`.

**Cause.** `ExampleTerms` used the field's index analyzer for every example. That is right only for documents.

**Fix.** From feature version 5 on, a text in `like` or `unlike` uses the search analyzer of the first field.

**Cost.** The hits of such a query change at the finalization.

**Test.** `MoreLikeThisTest.textUsesTheSearchAnalyzer`.

**Open.** Two related differences from OpenSearch 3.5 have had no attempt:

- If the first entry of `fields` is unmapped, the first mapped field's analyzer is used, so a keyword makes the whole text one term. `MoreLikeThisTest.textIsTokenizedIfTheFirstFieldIsUnmapped` is expected to fail.
- A document in `unlike` also removes words of a text in `like`. This is intended.
