# The importer sent numbers to a text field from the first file

**Found by.** An independent tester (a model).

**How it showed.** One CSV file had the sizes `8` and `8.5`, and the next `M` and `8`. The first stored `8.0`, so a search
for size 8 missed its row. The exit status was 0. No release had this bug.

**Cause.** The [fix for types over several files](bug-import-changes-indexed-values.md) mapped the field as `text` only after
the first file's columns had been typed.

**Fix.** `Importer` applies the mapping before it types the columns of any input.

**Cost.** None known.

**Test.** `ImportMappingTest.typeHoldsTheValuesOfALaterFile`.
