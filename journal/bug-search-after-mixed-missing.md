# `search_after` refused the sort value of a hit without the field

**Found by.** An independent tester (a model).

**How it showed.** Two indices mapped the sort field as `long` and `float`. After a page that ended at a hit without the
field, the next got 400 for `Infinity`.

**Cause.** The missing value of the `float` index was parsed as a `long`. It is a further case of [mixed field
types](bug-mixed-field-types.md).

**Fix.** `NumericSortColumn` accepts fractions and both infinities for an integer field. The first version missed date
fields, which now accept them too.

**Cost.** None known.

**Test.** `ReferenceResponsesIT.searchAfterVisitsEachDocumentOfMixedTypesOnce`.
