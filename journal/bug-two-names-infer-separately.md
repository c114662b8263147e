# An index and its alias inferred field types separately

**Found by.** An independent tester (a model).

**How it showed.** In one bulk, an integer through one name mapped a field as `long`, and a fraction through the other
got 400.

**Cause.** Inference covered the items of one name.

**Fix.** It covers the unsent items of the chunk whose names denote the index.

**Cost.** An update through the other name can map its fields although it then gets 404.

**Test.** `WriteValidationScenarioTest.postponedUpdateAndItemsOfAnotherNameTakePartInTheInference`.
