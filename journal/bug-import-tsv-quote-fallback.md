# One malformed cell put quotes into every value

**Found by** an independent tester (a model).

**How it showed.** A quoted TSV file with one backslash-escaped quote was imported with literal quotes in every id and title, with exit status 0.

**Cause.** Any quoting error selected the reading without quotes.

**Fix.** That reading is refused if quotes enclose any cell. In CSV, two stray quotes are valid and merged the rows between them; the importer now asks if every line of
such a cell is a complete row.

**Cost.** Such files need `--quotes` or `--no-quotes`.

**Test.** `ImportDamagedFileTest.storesNothingAndNamesTheCause`.

## A cell that only looks quoted

The check also refused an unquoted file with the cell `"Alto" shelf 40"`. A cell now counts as quoted only if every quote inside it is doubled or follows a
backslash. `ImportDamagedFileTest.tabSeparatedCellMayStartWithAQuotedWordAndEndWithInches` covers it.
