# `more_like_this` searched a text only in the first field

**Found by.** An independent tester (a model).

**Symptom.** With `fields: [title, description]`, a text whose words were only in descriptions found nothing.

**Cause.** The text's words were candidates of the first field alone.

**Fix.** From feature version 5 on, they are counted in every field, and each is searched where it is most frequent, as in OpenSearch. Terms are selected by the exact size of the index. The counting round has one key for each word and field.

**Test.** `RankingIT.similarTextIsSearchedInTheFieldWhereEachWordIsMostFrequent`.
