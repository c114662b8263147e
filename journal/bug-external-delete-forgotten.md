# A delete with an external version was forgotten if its index did not exist

**Found by.** An independent tester (a model).

**How it showed.** The first event of a change feed was a delete of version 5. It got 404, and a delayed write of
version 4 then created the document.

**Cause.** No delete created an index, so no tombstone kept the version.

**Fix.** A delete with `external` or `external_gte` creates its index, as in OpenSearch.

**Cost.** None.

**Test.** `WriteValidationScenarioTest.deleteCreatesItsIndexOnlyWithAnExternalVersion`.
