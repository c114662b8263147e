# Composite and percentiles aggregations

## Percentiles

An answer must not depend on the replica, the segments or the order of merging.

| Option | Verdict |
|---|---|
| t-digest, as in OpenSearch, or KLL | Their state depends on the order of the values. |
| DDSketch or HdrHistogram | Independent of the order, but with a fixed relative error. At 0.1%, all dates of 20 days are one value. |
| Exact, in several passes | More round trips, and none below a `terms` aggregation |
| **Exact counts of up to 8,192 values, then fewer bits** | Chosen. Values over seven decades are within 0.2% in the test. |

A percentile is the value at rank `floor(percent × count / 100)`, with no interpolation. With `hdr` the rank is `ceil(percent × count / 100) - 1`, as in HdrHistogram.

The rounding bounds the error of the value, and not that of the rank. Of 60,000 dates, with 70% in one day and the others spread over 54 years, the
50th and 95th percentiles were equal, and 9 and 25 hours early. OpenSearch was within 3 minutes. On normal and log-normal values the error was under 0.1%,
and below OpenSearch's. [A sample now bounds the rank too](bug-percentiles-of-skewed-dates.md).

## Composite

Each shard keeps only the first `size` keys after `after`. A key of the merged page is on the page of every shard that has it, so one round trip gives
exact counts. In a leaf, keys are compared as ordinals and encoded numbers, and a document is dropped at the first source that is past the page.

Sub-aggregations cannot forget a bucket. So with them, documents in the reverse of the requested order can reach the limit of 1,000,000 buckets, and get 400.
Values are read one document at a time. Batches, and skipping by the first source's postings, are untried.
