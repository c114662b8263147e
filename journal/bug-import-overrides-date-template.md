# The importer ignored a template's date format

**Found by** an independent tester (a model).

**How it showed.** Epoch seconds after an ISO date made the field text, although the template's format read both.

**Cause.** Values were tested against the default format.

**Fix.** `ObservedField` tests them against the format of the template. That has no cost. A first attempt let its `epoch_millis` accept `20260304`, as the tester found;
that alternative now holds only plausible milliseconds (`epochMillisOfATemplateDoesNotHoldACode`).

**Test.** `ImportMappingTest.testsValuesAgainstTheDateFormatOfATemplate`.
