# A postponed update's field got a later item's type

**Found by.** An independent tester (a model).

**How it showed.** A bulk through aliases updated `size` to "XL" and then indexed 42. The update got 400.

**Cause.** Inference skipped a postponed update, which cannot be probed yet. No release had this bug.

**Fix.** Such an update maps its fields without a probe.

**Cost.** It mapped them even if it then got 404, so [another fix](bug-postponed-update-maps-fields.md) replaced this one.

**Test.** `WriteValidationScenarioTest.postponedUpdateAndItemsOfAnotherNameTakePartInTheInference`.
