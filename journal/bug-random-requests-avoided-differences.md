# The random comparison avoided differences

**Found by.** The project's own records.

**Symptom.** Seed 16 of `RandomRequestsIT` failed, seemingly on an escaped apostrophe, and the grammar had been narrowed
twice.

**Cause.** The minimizer had removed the request's tags, which turns escaping on. The real difference was the order of
fragments: OpenSearch reads nested arrays of values breadth first. `docvalue_fields` refused a text field without a hit, and
an enclosing boost reached the inside of `boosting`.

**Fix.** These follow OpenSearch now, as do multi-word synonyms at the end of `bool_prefix`, which the wider grammar found.
The minimizer keeps `highlight`. The removed rules are back; the comparison ignores the fields that OpenSearch lists below a
disabled object.

**Test.** `RandomRequestsIT`, and `ReferenceResponsesIT`: "order of highlighted values", "request options", "functions on
excluded documents".
