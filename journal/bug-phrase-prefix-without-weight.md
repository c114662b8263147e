# The last word of a phrase prefix had no weight

**Found by.** A review of the listed differences, by a model.

**Symptom.** `match_phrase_prefix` scored `oak trek` 0.15, where OpenSearch 3.5 gives 0.67. That changed the order beside other clauses and fields.

**Cause.** The weight left out the last slot, although the manual gives a prefix the document frequency of the text as typed.

**Fix.** The prefix counts as one term with that frequency, so a complete word without further expansions has OpenSearch's score.
Cost estimates still leave it out, since an incomplete word would look rare.

**What stays.** OpenSearch sums the weights of the first 50 expansions that each shard has. That score depends on placement, and rises
with words that the document lacks. The documented rule uses one cluster-wide frequency.

**Cost.** One more statistics key. Scores are not stored, so replay is unaffected.

**Test.** `ReferenceResponsesIT`: "weight of a phrase prefix". Also `SearchPropertyTest`.
