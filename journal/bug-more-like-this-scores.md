# Scores of `more_like_this` differed from OpenSearch's

**Symptom.** They differed by 21% on a keyword with several values, and by 1% with `boost_terms`.

**Cause.** `TermSelector` took the mean length of a keyword field as 1, where BM25 uses the mean number of values. Its boosts used the documents that have the field, and OpenSearch's use those of the index.

**Fix.** It reads the field's token count, and the index's size for boosts. That size may lag, so terms are still selected by the field's exact count, which can differ from OpenSearch on a sparse field.

**Test.** `RankingIT.similarityOfKeywordsDependsOnTheMeanValueCountAndTheIndexSize` checks the formulas. The fix was not compared with a running OpenSearch.
