# A postponed update that failed still mapped its fields

**Found by.** An independent tester (a model).

**How it showed.** A bulk wrote an id to one index, updated the same missing id through an alias with `{"code": 1}`, and indexed
`{"code": "abc"}`. The update got 404, `code` became a `long`, and the valid item got 400.

**Cause.** The update waited for a later chunk, where it could not be probed before the third item needed the type.

**Fix.** `ChunkSelector` also postpones the later items that need new fields in that index. Inference skips a postponed
update that has had no probe.

**Cost.** Those items wait one more log round.

**Test.** `WriteValidationScenarioTest.failedPostponedUpdateAddsNoField` and the two tests after it.
