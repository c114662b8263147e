# Suggesters refused keywords and read unindexed text

**Found by.** An independent tester (a model), and then a comparison of other field types with OpenSearch 3.5.

**Symptom.** A suggester on a keyword got 400, a limit that the manual of 0.2.0 does not have. A text field with `index: false` gave suggestions.
A term of over 64 characters got none.

**Cause.** The suggester checked only that the field was text, which is all that the statistics in a node's memory cover.

**Fix.** The frequencies of a keyword are counted on the shards. Numeric and unindexed fields give entries without options, as in OpenSearch.
The undocumented length limit is removed, since long terms are compared in linear time.

**Cost.** A suggestion from a keyword takes one more round than one from text.

**Test.** `ReferenceResponsesIT`: "suggestions from other field types", "suggestion for a long keyword". Also `RandomRequestsIT` with `-Drule=keyword_suggestion`.
