# A strict mapping refused a field that an earlier bulk item added

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** Under `strict_allow_templates` with a template for strings, a bulk had a `size` of "M" and then one of 42. The second got 400.

**Cause.** Its refusal became final before the first item's field was added.

**Fix.** The coordinator withdraws that refusal if the [fields of earlier items](bug-item-overtakes-earlier-field.md) remove its cause.

**Cost.** In such an index, each round parses the items after a new field twice more.

**Test.** `BulkFieldOrderScenarioTest.strictModeAcceptsAValueInTheFieldOfAnEarlierItem`.

Items that are postponed had [the same bug](bug-postponed-items-lose-field-order.md).
