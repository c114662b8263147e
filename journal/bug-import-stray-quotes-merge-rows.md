# Two stray quotes still merged CSV rows

**Found by** an independent tester (a model).

**How it showed.** Rows were lost with exit status 0 if the closing row ended with an empty cell, or a blank or malformed row lay between the quotes.
So were rows with ditto marks in the last column.

**Cause.** The check rebuilt the lines from trimmed cells, and required the header's exact width of every line.

**Fix.** `CsvDialect` counts the cells of each line before trimming. The importer asks if the last line has the full width, and the first and half of all have one that it accepts.
A file that quotes its header and its first row is not checked.

**Failed attempt.** Accepting a narrower last line refused ordinary cells of two lines below a padded header or with `--short-rows`, as a second tester (a model) found.

**Cost.** More files with line breaks in cells need `--quotes`.

**Test.** `ImportDamagedFileTest.storesNothingAndNamesTheCause` and `cellWithALineBreakNeedsNoOption`.
