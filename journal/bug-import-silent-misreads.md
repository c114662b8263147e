# Four CSV files gave wrong rows with exit status 0

**Found by** an independent tester (a model).

| File | How it showed | Cause | Fix |
|---|---|---|---|
| UTF-16 without a byte order mark | Names and values had NUL characters. | Such ASCII text is valid UTF-8. | NUL in the header is an error that names `--encoding`. Decoding is unchanged. |
| Two stray quotes, with a delimiter in the cell of the first | Three rows became one. | A joined line that was wider than the header did not count as a row. | It counts if the record and each joined line start and end with a number. |
| A second table below a blank line | Its header became a row, and its values went to the first table's fields. | Only a permutation of the header was recognized. | A line without numbers below a blank line is an error if it starts with the first column's name, and most of its cells are column names. |
| No header | The first row named the fields. | See below. | A header with a number is an error that names `--header-line`. A year only gets a note. |

**Open.** A second header, `sku,colour`, with other names or no blank line has the structure of a row of text, `b,red`.
Files without a header and stray quotes in text got [later rules](bug-import-guesses-header-and-rounds-barcodes.md).

**Cost.** A valid file that meets one of the new conditions by coincidence needs `--quotes`, or the removal of a blank line.

**Test.** `ImportDamagedFileTest`: `storesNothingAndNamesTheCause` and `headerWithANumberGetsANote`; for valid files, `cellWithALineBreakNeedsNoOption` and
`rowMayRepeatColumnNames`. `firstLineWithANumberOtherThanAYearNeedsTheHeaderLine` has the file without a header.
