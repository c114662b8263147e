# Unquoted numbers changed on their way through a request

**Found by.** An independent tester (a model).

**Symptom.** `match` of `1.50` found one document with `_search`, and `_delete_by_query` deleted the one with `1.5`. A 20-digit `term` found nothing. `include` and `missing` read an `epoch_second` as milliseconds.

**Cause.** Scrolls, deletions, URL parameters, `_explain` and inner hits rewrote the body through a tree of doubles. `Scalar` kept only a double, and `FieldValues` took every integer as milliseconds.

**Fix.** `RequestTrees` and `Scalar.Decimal` keep a number's text, and aggregations parse dates in the field's format. The mapper that replicas use is unchanged. OpenSearch 3.5 searches for `1.1` when given `1.10`, although it indexes `1.10`; that is now a listed difference. As there, `missing` in milliseconds now gets 400 if the format has no `epoch_millis`.

**Test.** `MatchAgreementIT`: `unquotedNumberKeepsItsText`, `unquotedDateOfAnAggregationHasTheFormatOfItsField` and the generated queries.
