# Bucket orders by a percentile or a variance got 400

- **Found by:** an independent tester (a model).
- **Symptom:** So did `value_count` and `cardinality` of a `geo_point`, and a `wrapper` whose Base64 has line breaks.
- **Cause:** `BucketOrderParser` knew only the five values of `stats`, only `geo_distance` could read points, and the Base64 decoder was strict.
- **Fix:** `BucketOrder.Statistic` names a percentile or a value of `extended_stats`, for `terms` and both histograms. Points are counted as their
  encoded longs. White space is removed from a wrapper. A `wrapper` in the sort filter of `inner_hits` still gets 400.
- **Cost:** The orders and counts need feature version 5. A percentile is computed once more for each bucket that is ordered.
- **Test:** `ClientRequestsTest`, with an expected failure for what is open.
