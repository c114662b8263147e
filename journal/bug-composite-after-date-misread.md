# `composite` misread a quoted date in `after`

**Found by** an independent tester (a model).

**Symptom.** Paging an `epoch_second` field ended after one page for a client that sends keys as strings. An unquoted key of a `yyyyMMdd` source repeated page 1.

**Cause.** `CompositeColumn` chose the reading by the key's JSON type.

**Fix.** From feature version 5 it chooses as the rendering does: text if the source has a `format`, and otherwise milliseconds.

**Test.** `DateRulesTest.compositeReadsAfterAsItRendersKeys`.
