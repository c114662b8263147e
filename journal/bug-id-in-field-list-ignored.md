# `_id` in a list of fields was ignored

**Found by.** An independent tester (a model).

**Symptom.** `"fields": ["title", "_id"]` did not find a document by its id.

**Cause.** Two copies of the field resolution knew only mapped fields.

**Fix.** `FieldPatterns.resolveBoosts` replaces both. It resolves `_id`, and refuses the other metadata fields as `match`
does.

**Elsewhere.** `_index` in a field list gets a 400 that names it. No query supports that field.

**Test.** `ReferenceResponsesIT`: "id in a field list".
