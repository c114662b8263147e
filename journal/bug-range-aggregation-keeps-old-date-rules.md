# A `range` aggregation kept an old field's date rules

**Found by** an independent tester (a model), in a fix that no release had.

**Symptom.** On a date field from 0.4.0, `range` from `"2026"` counted every document, and `date_range` one.

**Cause.** Only the date aggregations applied [the index's version](bug-named-date-formats-differ.md).

**Fix.** `AggregationCompiler` applies it where it looks up an aggregation's field.

**Test.** `DateRulesTest.boundOfARangeAggregationIsAYearToo`.
