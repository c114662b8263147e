# An index and its alias inferred field types separately

**Found by.** An independent tester (a model).

**How it showed.** In one bulk, an integer through one name mapped a field as `long`, and a fraction through the other
got 400.

**Cause.** Inference covered the items of one name.

**Fix.** It covers the unsent items of the chunk whose names denote the index.

**Cost.** An item with a new field waits 100 ms if an earlier update through the other name needs a probe. A first
version did not wait, and another tester showed that it mapped the fields of updates that got 404.

**Test.** `WriteValidationScenarioTest.postponedUpdateAndItemsOfAnotherNameTakePartInTheInference`.
