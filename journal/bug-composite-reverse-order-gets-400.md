# A `composite` with a sub-aggregation got 400 in reverse order

- **Found by:** the project's own records.
- **Symptom:** A page of 500 buckets got "too many buckets" if over a million keys lay in the reverse of its order.
- **Cause:** Each key displaced a bucket, and a displaced bucket was reused only without children, whose state cannot be reset.
- **Fix:** Once a page of buckets has been displaced, the matches of a leaf only select the keys, and the documents that had a key on the page are
  collected at the end of the leaf. A search then has at most about three pages of buckets, and one more for each leaf.
- **Rejected:** Selecting keys within each batch, which saves nothing if a page is as large as a batch.
- **Cost:** Those documents are read twice, and take 6 bytes each until their leaf ends. The limit still applies to the page size times the leaves of
  a shard, so the largest pages can reach it.
- **Test:** Three cases of `CompositeAggregationTest`, of which `pageWithSubAggregationIgnoresOrderOfDocuments` failed before.
