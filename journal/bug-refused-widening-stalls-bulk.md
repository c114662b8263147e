# A refused widening stalled a bulk

**How it showed.** One document stored an unmapped fraction, and another later mapped that field with an integer beyond 2^53. An update of the first got 503 at its timeout,
and so did a valid update of another document in the same bulk.

**Cause.** The fields that a shard requires for a stored document were merged without the refusals of `WideningCheck`, so the coordinator repeated the search until the deadline.

**Fix.** `InferenceContext.mergeStoredFields` applies them. The update gets a 400 that names the field and the other document.

**Test.** `WideningIT.updateFailsAloneIfItsStoredFractionCannotWidenTheField`.
