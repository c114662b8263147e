# A `wrapper` in a sort filter of `inner_hits` got 400

**Found by.** The project's own tests.

**Cause.** The options of `inner_hits` are parsed from a copy, so their offsets could not be used to replace a wrapper in the search.

**Fix.** `QueryParser.readInnerHitsOptions` reports them while it reads the original. It needs feature version 5.

**Test.** `ClientRequestsTest.sortFilterOfInnerHitsMayBeWrapper` and `wrapperInTheSortOfInnerHitsIsReplacedByItsQuery`.
