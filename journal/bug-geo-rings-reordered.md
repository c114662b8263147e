# `geo_distance` buckets were sorted by distance

**Found by** an independent tester (a model).

**Symptom.** For rings of 100, 25 and 5 km, a client that read buckets by position got another ring's count.

**Cause.** All three kinds of range were sorted, and OpenSearch sorts only `range` and `date_range`.

**Fix.** The coordinator restores the request's order. Shards still count in sorted order, so a mixed cluster labels each count correctly.

**Test.** `RangeOrderTest`.
