# Synonyms in many analyzers got no answer

**How it showed.** Two index definitions with 50,000 synonym rules in 70 and in 5,000 analyzers got no answer within 25 s. It was seen once.

**Reproduced** on one node of 0.3.0 with a 2 GB heap and three shared cores, one run each:

| Analyzers | Tokenizer | Answer |
|---|---|---|
| 1 | `standard` | 200 after 2.8 s |
| 70 | `standard` | 200 after 18.9 s |
| 400 | `standard` | 400 after 24.0 s |
| 5,000 | `standard` | 400 after 0.5 s |
| 70 | `edge_ngram` | 400 after 5.9 s |
| 5,000 | `edge_ngram` | 503 after 39.6 s |

**Cause.** The rules pass through each analyzer, once to measure their heap and once to build them. Only the heap limited that work, so a larger
heap allowed a longer wait, during which the controller built no other index's analyzers.

**Fix.** A request may not take an index past 16M characters of rules, counted for each analyzer. The count needs no analysis, so 70 or 5,000 analyzers get 400 in 0.1 s. Stored definitions open as before.

**Rejected.** Sharing one build among equal analyzers: analyzers that differ in an earlier filter would still need the limit.

**Test.** `LargeDefinitionScenarioTest.synonymsInManyAnalyzersAreRefusedBeforeTheyAreAnalyzed`.
