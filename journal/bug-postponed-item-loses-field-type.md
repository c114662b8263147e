# A postponed bulk item's field got a later item's type

**Found by.** An independent tester (a model).

**How it showed.** In a bulk into two new indices, `products/1` with a price of 19.9 got 400, because `products/2` had
mapped the price as `long`.

**Cause.** The fix of [bulk order](bug-alias-swap-reorders-bulk.md) postponed the item behind `sellers/1`, and
inference saw only the items in flight. No release had this bug.

**Fix.** Inference includes the postponed items of the name, in request order.

**Cost.** None.

**Test.** `WriteValidationScenarioTest.postponedItemTakesPartInTheInferenceOfItsFields`.
