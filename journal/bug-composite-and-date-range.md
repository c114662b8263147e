# Wrong buckets in `date_range` and `composite`

**Found by** an independent tester (a model), who compared generated requests with OpenSearch 3.5 before these aggregations were released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On an `epoch_second` field, `{"from": 1699000000}` in `date_range` counted every document since January 1970. | A numeric bound was read as milliseconds, as in `range`. | The format parses it. A numeric field without `format` holds milliseconds. | `FacetsIT.dateRangeParsesNumericBoundWithFormat` |
| With an interval of 0.05, a `histogram` source counted the `scaled_float` 0.35 in bucket 0.3. | It had its own division, which repeated [a bug of `histogram`](bug-scaled-float-histogram-boundary.md). | Both use `HistogramRounding`. | `CompositeAggregationTest.histogramOfScaledFloatCountsBoundInItsOwnBucket` |
| Pages skipped buckets if a field was a `long` in one index and a `keyword` in another. | Numbers precede all strings in a page, but the second index parsed the `after` key 3 as `"3"`. | 400, as soon as shards return keys of both types. | `FacetsIT.compositeRefusesIncompatibleFieldTypes` |

The same run found that one document with 50 values made a `composite` of eight sources time out. It had no value in the last source, so none of
its combinations filled the page, and all were enumerated. The first source without a value now ends the document.
