# A template for objects is skipped for a point in an array

**Found by.** An independent tester (a model).

**How it showed.** With `match_mapping_type: object` and `geo_point`, a first value of `[13.4, 52.5]` made the field a `double`.

**Cause.** The parser entered an unmapped array without looking for a template.

**Fix.** From feature version 5 on, an unmapped array first takes a template for objects whose type is `geo_point`, as in OpenSearch.

**Cost.** None.

**Test.** `InferenceContextTest.templateForObjectsMapsAPointThatIsAnArray`.
