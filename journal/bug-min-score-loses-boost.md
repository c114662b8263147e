# An inner `min_score` lost the enclosing boost without scoring

**Found by.** An independent tester (a model).

**Symptom.** A search by relevance found 3 documents. `_count` found 7, and `_delete_by_query` deleted 7.

**Cause.** Where no scores were needed, `nested` and `function_score` compiled their inner query with a boost of 1.

**Fix.** They pass the factor on, also under `score_mode: none`. It has no cost.

**Test.** `MatchAgreementIT.innerMinScoreIsComparedWithTheBoostedScore`. The generated queries of `endpointsSelectTheSameDocuments` also found it.
