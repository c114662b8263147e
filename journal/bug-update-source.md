# An update's `_source` had excluded fields, and could exhaust the heap

**Found by** an independent tester (a model), before any release had the feature.

## Excluded fields

**How it showed.** With `"_source": {"excludes": ["cost"]}` in the mapping, `_update?_source=true` returned `cost`. A GET and OpenSearch 3.5 omit it.

**Cause.** The whole document is stored, and only the request's filter was applied.

**Fix.** `WriteRouter` applies the mapping's filter to each outcome.

**Test.** `ScriptedUpdateIT.returnedSourceOmitsTheFieldsThatTheMappingExcludes`.

## The heap

**How it showed.** A node with a 600 MB heap and 64 shards exited on one bulk of 120 increments with `_source=count`: in one of two runs with documents of 8 MB, and in
the one run with 11 MB. The same bulk without `_source` succeeded.

**Cause.** A request's limit of 16 MB counts replies, but every shard has a batch before the first reply arrives. Nothing bounded the sum over requests.

| Fix | Result |
|---|---|
| A shard answers 413, before any change, if the document to return is over 2 MB. | Not enough: 40 concurrent bulks on documents just under 2 MB ended the node. |
| Also one batch with sources in flight to each shard, and a limit for the node's unanswered requests (`ReturnedSourceAccount`) | The node survives that load, and answers the excess with 429. |
| A node-wide limit on such batches | Rejected on paper. A shard without a leader would hold every permit. |

**Cost.** An update with `_source` can wait one more round trip; that was not measured. The replies in flight still grow with the number of shards, by about 2 MB each.
Filtering on the shard would shrink them, and would let `_source=count` work on any document. It needs the filter in the log entry, and was not tried.

**Test.** `ReturnedSourceIT` and `ScriptedUpdateIT.updateThatWouldReturnADocumentOverTheLimitChangesNothing`.
