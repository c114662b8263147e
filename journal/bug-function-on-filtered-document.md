# `function_score` evaluated documents that a filter excludes

**Found by.** An independent tester (a model).

**Symptom.** A `field_value_factor` guarded by `exists` got 400 with `min_score` or a `post_filter`, in one case only after
about 17 repetitions.

**Cause.** Only some enclosing filters reached the function. The others were applied before or after it by their cost, which
changes when a range index is built.

**Fix.** `LeafBinder.restrictTo` records every enclosing conjunction and the post filter. A function that may fail in a leaf
evaluates only the documents that match these, with their own functions removed. Such a leaf matches those clauses a second
time; other leaves only allocate a binder for each conjunction.

**Elsewhere.** `log` of 0 guarded by a range, with `min_score` in `must`, `filter`, `constant_score` or `must_not`, has the hits of OpenSearch 3.5.

**Test.** `ExcludedDocumentsTest.functionSkipsDocumentsWithoutItsField`, and `PlacementIndependenceIT`.
