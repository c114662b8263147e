# A move removed an updated document from a `copy_to` field

**Found by** an independent tester (a model).

**How it showed.** A keyword with `copy_to` gained an integer sub-field that a stored value did not fit. Documents that were updated during a move no
longer matched on the copy's target.

**Cause.** The lenient parser caught an error for each member, so one failing sub-field skipped the later sub-fields and all copies.

**Fix.** In entries of version 3, `ValueCollector` skips only the field that refuses the value, and an unmapped copy target is passed over.

**Cost.** None.

**Elsewhere.** On two nodes, a sub-field after the failing one still matches after the move.

**Test.** `MovedChangeTest.subFieldThatRefusesAValueLeavesOtherFieldsAndCopiesIndexed`.
