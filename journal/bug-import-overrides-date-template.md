# The importer ignored a template's date format

**Found by** an independent tester (a model).

**How it showed.** Epoch seconds after an ISO date made the field text, although the template's format read both.

**Cause.** Values were tested against the default format.

**Fix.** `ObservedField` tests them against the format of the template. That has no cost.

**Test.** `ImportMappingTest.testsValuesAgainstTheDateFormatOfATemplate`.
