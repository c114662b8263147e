# The importer lost the precision of large integers

**Found by** an independent tester (a model).

**How it showed.** Beside 9.5, the integer 19999999 was indexed as 20000000. A code in a second file was coerced to a number, `0.0000001` was stored as `1E-7`, and one `#N/A` rejected
every row of a boolean column.

**Cause.** The appended `.0` inferred `float`. Files were typed one by one. Numbers were printed from `BigDecimal`. A boolean mapping counted as none.

**Fix.** `NewFields` maps such a field as `double` or `text`, over all inputs. Fractions keep their text, and the cells of a boolean field are converted singly.

**Follow-up.** A second tester showed that the first file still sent `8.0` to the text field, because it had been scanned before the field
was mapped. The mapping is now applied before any input is read.

**Cost.** As for [rows that were rejected because of other rows](bug-import-loses-valid-rows.md).

**Test.** `ImportMappingTest`.
