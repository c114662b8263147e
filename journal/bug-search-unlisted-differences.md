# Ten searches got another answer than from OpenSearch

**Found by.** An independent tester (a model).

**Symptom.** Numbers ignored `analyzer`, also in `cross_fields`. A `range` aggregation read `"20260101"` as milliseconds.
`?sort` and `?docvalue_fields` replaced those of the body. `>b` in the default field was a term. `exists` matched a field
that is not indexed. `filter_path` knew neither spaces nor `\.`. A lone extended bound added buckets on the wrong side.

**Cause.** Each was a rule of OpenSearch that no comparison had covered.

**Fix.** Nine follow OpenSearch now. The change to `exists` was undone and the difference listed, because an existing
deletion by a negated `exists` would delete every document. Since a date format can reorder ranges, a `range` aggregation
with sub-aggregations or several values tests every range.

**What stays.** In OpenSearch 3.5, an exclusion in `filter_path` also drops every empty array and object on its path, although it names
none of them. With `-**.x`, a source's `[[], [1]]` becomes `[[1]]` and `"tags": []` vanishes, so a client that writes the document back
changes it. `GET _alias?filter_path=-**.filter` answers `{}` for an index with an alias. These are wrong answers, so Kavra Search keeps such values.

**Test.** `ReferenceResponsesIT`: "analyzed numbers", "request options", "query string options", "date histogram bounds".
