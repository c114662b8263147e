# The importer made dates and numbers text

**Found by** an independent tester (a model).

**How it showed.** ISO dates with one `2019` or `1899-05` were mapped as text. So was a numeric column whose first row was shifted and
rejected. Ranges then gave wrong rows.

**Cause.** Every string had to infer a date by itself. The first row was observed before a narrower one showed that it had extra cells.

**Fix.** A year or a month fits a column of ISO dates. A narrower row discards what the wider ones before it showed. A JSON number of 5 to 10 or
14 digits after a date, such as `20260304` or epoch seconds, gives text and a note: as milliseconds it is in 1970 or after 2286.
Other numbers stay dates, among them milliseconds, years and the placeholder 0.

**Cost.** None.

**Test.** `ImportMappingTest`, `ImportDamagedFileTest.shiftedFirstRowDoesNotChangeTheTypeOfAColumn`.
