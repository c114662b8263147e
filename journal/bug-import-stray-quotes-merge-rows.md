# Two stray quotes still merged CSV rows

**Found by** an independent tester (a model).

**How it showed.** Rows were lost with exit status 0 if the closing row ended with an empty cell, or a blank or malformed row lay between the quotes.
So were rows with ditto marks in the last column.

**Cause.** The check rebuilt the lines from trimmed cells, and required the header's exact width of every line.

**Fix.** `CsvDialect` counts the cells of each line before trimming. The importer asks if the first line, the last, and half of all have a width that it accepts.

**Cost.** More files with line breaks in cells need `--quotes`, above all with `--short-rows`.

**Test.** `ImportDamagedFileTest.storesNothingAndNamesTheCause`.
