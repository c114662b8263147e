# A template for integers truncated a fraction of the same request

**Found by.** An independent tester (a model).

**How it showed.** With templates for `long` and `double`, the prices 5 and 0.99 gave an `integer` field.

**Cause.** The first version of [another fix](bug-template-fraction-blocks-bulk.md) preferred the template of the
first value's own type. No release had this bug.

**Fix.** The template for `double` comes first again.

**Cost.** None.

**Test.** `WriteValidationScenarioTest.templateForFractionsWinsIfTheRequestHasOne`.
