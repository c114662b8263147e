# The order of a field's first values decided whether it was exact

| How it showed | Cause | Fix, from feature version 4 on | Test |
|---|---|---|---|
| After 0.5, a search for 16777216 found 16777217. In the other order it did not. | A first fraction gave `float`, as in OpenSearch. | It gives the [widened `double`](bug-inferred-long-refuses-fraction.md) that the other order gives. | `InferenceContextTest.fieldThatStartsWithAFractionKeepsALaterInteger` |
| A template's sub-field of the `{dynamic_type}` dropped fractions. | Only the parent was marked as inferred. | Every field with that type is marked, and widens. | `subFieldOfTheDynamicTypeKeepsAFraction` |
| A sub-field named `{name}` still did, as an independent tester (a model) found. | Its expanded name was looked up among the template's unexpanded names. | Those are expanded too. | The same |

**Cost.** Such a column takes 8 bytes a document in place of 4. Existing `float` fields stay as they are, because their columns have lost the digits.
`kavra import` still predicts with the rules of version 3, since it may write to a cluster that is not finalized.

A related case needed no version. A bulk's update could succeed although an earlier item's new field refuses a value of its stored document.
Where only templates add fields, an update now waits for the fields of earlier items (`DynamicUpdateIT.earlierFieldRefusesTheStoredValueOfAnUpdate`).
