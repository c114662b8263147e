# How the importer reads files

As of release 0.6.0. [The manual](../../docs/README.md) has the summary.

## JSON

A file is an array of objects, or one object after another (JSON Lines). Numbers keep their
text. A syntax error stops the import at its line; the rows before it are stored.

- A new field that holds both `5` and `5.99` gets the mapping that the dynamic rules give a fraction. If that has only number types and no `copy_to`,
  `5` is sent as `5.0`. Otherwise the importer adds the mapping and sends `5`. This holds for CSV too.
  In JSON and CSV, a note names a field that is already mapped as an integer
  and receives fractions.
- A new field with a fraction and an integer that a `double` would round is text.
- A file such as `{"products": [...]}` is one row, and gets a note. Extract the array first, for
  example with `jq .products`.
- The body of a `_bulk` request is refused. Post it with `curl --data-binary`.

## CSV

Where a file has two readings, the import stops before it stores a row, and names the line and the option to pass.

Two tables with other column names and no blank line between them are [one valid table](../bug-import-silent-misreads.md), and are stored as one.

- The header is the first line with two values or more that is no comment. The delimiter is a tab in a `.tsv` file, and otherwise
  the comma, semicolon, tab or vertical bar that divides the header.
- A title above the header is skipped with a note if it is padded with delimiters, if it is one line and a blank line follows it, or if
  the header has the `--id-field` or mostly known names. Blank rows and repeats of the header are skipped. So is a row whose only text is a label such as `Total`, beside the sum of a column.
- A line whose values all start with `# ` and a letter is a comment. Another line that starts with `#` above the header is one if the header has evidence.
- The [evidence for a header](../bug-import-guesses-header-and-rounds-barcodes.md) is the `--id-field`, a mapped field, a common column name, or a name of another kind than its column's values.
  Without any, or above a second row of names or units, it needs `--header-line`.
- A header with a number may be a row, so it needs `--header-line` or `--id-field`. Years from 1900 to 2099 only get a note. A header with a NUL
  character needs `--encoding`.
- A file holds one table. The import stops at the header in another order, and at a line without numbers that follows a blank line,
  starts with the first column's name and has mostly column names.
- In a tab-separated file that is not valid with quoting and has no quoted cell, double quotes are ordinary characters.
  Quotes that would join complete rows into one cell need `--quotes` or `--no-quotes`.
- Cells are trimmed. An empty cell leaves its field out. A row is rejected if it has no delimiter, a value in
  a column without a header, or more cells than both the header and the narrowest row. Without `--short-rows`, so is one
  with fewer cells than the header, which an unquoted line break or a truncated file gives.
- A column that the index maps as text, keyword or date is sent as written. Any other column is
  numeric if all its cells are numbers, boolean if all are `true` or `false`, and otherwise text. `00952`,
  `+4930123456` and `12E3` are codes and not numbers. A note names any column
  that stays text although it looks numeric, such as `$5.00`.
- `1,234.50`, `1.234,50` and `1 234,50` are all understood; a column of integers such as `1 234` gets a note. If nothing in a column says whether
  `1.250` is one and a quarter or 1250, the import asks for `--decimal-separator`. It does the same for
  `38,40`, which may be a list, unless the delimiter is a semicolon or the column is mapped as a number,
  and for `104,110,116` in an unmapped column without fractions.
- An integer in scientific notation that lacks digits needs `--scientific-notation`, from 12 digits, or from 8 with three significant ones. A column of fractions is exempt.
- A number keeps its text, such as `1E+5`, where a string field or a copy indexes it. A negative zero always does.
- Dates are not interpreted. Map the field with the file's `format`, such as `dd/MM/yyyy`, first.
