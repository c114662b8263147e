# An empty `missing` counted documents as `false`

**Found by** an independent tester (a model).

**How it showed.** A `terms` aggregation on a boolean with `"missing": ""` added the documents without a value to the bucket of `false`. OpenSearch answers 400.

**Cause.** The value was read by a document's rule, where an empty string is `false`.

**Fix.** An aggregation refuses an empty value for every numeric type.

**Cost.** None.

**Test.** `ReferenceResponsesIT`: "empty missing boolean".
