# `reverse_nested` failed if one index lacked its path

**Found by** an independent tester (a model).

**How it showed.** `reverse_nested` with a `path` got 400 if any searched index lacked that nested field, even an empty one. OpenSearch answers 200.

**Cause.** `AggregationCompiler` required each index to map the path, although the enclosing `nested` accepts an unmapped one.

**Fix.** An unmapped path that encloses the current level is accepted, and has no elements.

**Test.** `SearchFeaturesTest.reverseNestedAcceptsAnUnmappedPath`.

**Cost.** None.
