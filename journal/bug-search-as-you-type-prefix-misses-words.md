# A prefix of several words found nothing in `search_as_you_type`

**Found by.** An independent tester (a model).

**Symptom.** `{"prefix": {"title": "quick b"}}` had no hits.

**Cause.** The prefix was expanded only in the field's own terms, which are single words.

**Fix.** From feature version 5 on, a prefix with a space is also expanded in the shingle sub-fields. One that ends with a space also matches the last words of a text. No stored format changes.

**Test.** `RankingIT.prefixOfSeveralWordsMatchesShingles`.
