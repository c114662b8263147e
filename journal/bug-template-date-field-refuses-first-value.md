# A template's date field refused its first value

**Found by** an independent tester (a model), in a fix that no release had.

**Symptom.** A write that had to create its index or field got 400 for a date that only [version 5](bug-named-date-formats-differ.md) reads.

**Cause.** The coordinator validated the write before the controller had marked the field.

**Fix.** Index templates and dynamic templates mark their fields at that validation. A `null_value` is still checked by the earlier rules, so it must be a complete date.

**Test.** `DateRulesScenarioTest.writeThatCreatesItsIndexOrFieldHasTheNewRules`.
