# An update that got 404 or 409 still mapped its fields

**Found by.** An independent tester (a model).

**How it showed.** An update of a missing document with `{"size": 42}` mapped `size` as `long`, so a later `{"size":
"XL"}` got 400.

**Cause.** The coordinator maps new fields before the shard decides the outcome.

**Fix.** Before an update without `upsert` adds a field, `UpdateProbes` sends it with an empty patch, after the
earlier writes of the request to that id. That fails as the update would, and is otherwise a no-op. A document that
another request deletes between the probe and the update still leaves the field mapped.
So can a bulk that [names the index in two ways](bug-failed-update-under-alias-maps-fields.md).

**Cost.** One more log round for an update that adds a field.

**Elsewhere.** Bulk updates that get 404 or 409 leave the mapping as in OpenSearch 3.5.

**Test.** `WriteValidationScenarioTest.updateThatFailsAddsNoField`.
