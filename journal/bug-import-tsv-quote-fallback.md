# One malformed cell put quotes into every value

**Found by** an independent tester (a model).

**How it showed.** A quoted TSV file with one backslash-escaped quote was imported with literal quotes in every id and title, with exit status 0.

**Cause.** Any quoting error selected the reading without quotes.

**Fix.** That reading is refused if quotes enclose any cell. In CSV, two stray quotes are valid and merged the rows between them; the importer now asks if every line of
such a cell is a complete row.

**Cost.** Such files need `--quotes` or `--no-quotes`.

**Test.** `ImportDamagedFileTest.storesNothingAndNamesTheCause`.
