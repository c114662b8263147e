# The importer made dates and numbers text

**Found by** an independent tester (a model).

**How it showed.** ISO dates with one `2019` or `1899-05` were mapped as text. So was a numeric column whose first row was shifted and
rejected. Ranges then gave wrong rows.

**Cause.** Every string had to infer a date by itself. The first row was observed before a narrower one showed that it had extra cells.

**Fix.** A year or a month fits a column of ISO dates. A narrower row discards what the wider ones before it showed. A JSON number after a
date stays milliseconds, as in `_bulk`.

**Cost.** None.

**Test.** `ImportMappingTest.yearOrMonthKeepsAColumnOfDates`, `ImportDamagedFileTest.shiftedFirstRowDoesNotChangeTheTypeOfAColumn`.
