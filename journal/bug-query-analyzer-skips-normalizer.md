# A query's `analyzer` bypassed a keyword's normalizer

**Found by.** An independent tester (a model).

**Symptom.** `match` of `café` with `analyzer: standard` found nothing in a keyword with `asciifolding`.

**Cause.** The analyzer replaced the normalizer.

**Fix.** Its terms pass the normalizer too, as in OpenSearch. Other queries have no cost.

**Test.** `ReferenceResponsesIT`: "analyzer on a normalized keyword".
