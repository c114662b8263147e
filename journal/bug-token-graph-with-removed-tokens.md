# A token graph with removed tokens gave no hits, or 500

**Found by.** An independent tester (a model).

**Symptom.** With `synonym_graph` and then `stop`, `tnf jacket` did not find "tnf jacket". With `word_delimiter_graph` and
then `length`, `4k monitor` got 500.

**Cause.** A graph was detected only by two tokens at one position, and the filter had removed one of them. Lucene also gives
a word without terms where a path is cut, which the compiler did not expect.

**Fix.** A token that spans several positions marks a graph too, and a word without terms matches nothing, as in OpenSearch.
A text of several words is analyzed twice, unless its analyzer is plain `standard` or has shingles.

**Elsewhere.** Phrases, phrase prefixes, `minimum_should_match` and `match_bool_prefix` have the hits of OpenSearch 3.5 in 248 of 252 searches. In the other four it misses `3-in-1 jacket`, a listed difference.

**Test.** `ReferenceResponsesIT`: "token graph with removed tokens".
