# An empty string matched `false`, and five other differences from OpenSearch

**Found by** an independent tester (a model).

**How it showed.** `_delete_by_query` with a `term` of `""` on a boolean field deleted every document with `false`. A `query_string` of type
`phrase` ignored `phrase_slop`. A `date_histogram` refused `missing` in the field's format. Beside an index without the field, it had
20,530 buckets from 1970 and another key format. `terms` ordered by an empty `max` put the bucket last. The slop and `missing` cases came from
[other fixes](bug-search-unlisted-differences.md), and no release had them.

**Cause.** Queries used the rule of documents, that `""` is `false`. The slop was a constant. `missing` was validated again after its conversion
to milliseconds. An unmapped field's result had the same kind as a date's.

**Fix.** Each case follows OpenSearch. An index without the field [uses another's definition](bug-aggregation-over-unmapped-index.md). One difference is
listed instead: a query string's wildcard searches a keyword that has only doc values, as OpenSearch's prefixes and regular expressions do.

**Test.** `ReferenceResponsesIT`, from "empty text on a boolean field" to "order by a metric without values".
