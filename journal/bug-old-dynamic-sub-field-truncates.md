# A `{dynamic_type}` sub-field from 0.3.0 truncates fractions

**Found by.** An independent tester (a model).

**How it showed.** After the finalization, 5.99 widened `price`, and `price.copy` indexed 5.

**Cause.** Release 0.3.0 marked only the parent as inferred, and no upgrade marked the sub-field.

**Fix.** When a schema reaches feature version 5, by a finalization or a restore, `DynamicTemplate.markInferredSubFields` marks each `long` sub-field that its parent's template gives the `{dynamic_type}`. The mark is part of the logged schema, so earlier entries keep their outcomes.

**Cost.** Values that 0.4.0 has truncated stay so until their documents are rewritten. A sub-field whose template was removed cannot be recognized.

**Test.** `InferenceContextTest.subFieldThatVersion3InferredKeepsAFractionAfterTheUpgrade`.
