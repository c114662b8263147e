# The importer guessed at headers, quotes and rounded barcodes

**Found by** testers (models), and by saving clean samples again as spreadsheets and people do.

| File | How it showed, with exit status 0 | Cause | Fix |
|---|---|---|---|
| Text only, without a header | The first product named the fields. | Only a number disqualified a header. | `CsvHeaderValidator` requires evidence for a header, and otherwise asks for `--header-line`. |
| Two stray quotes in rows of text, or in one column | Three rows became one. | A line wider than the header counted as a row only between numbers. | `StrayQuoteDetector` asks if the first and last lines have a row's cells, or most inner lines have exactly those. |
| A barcode saved as `4.00638E+12` | Different products got one number, or one id. | It is a valid number. | The import stops unless the column holds fractions or `--scientific-notation` is passed. |
| `#` comments above the header | The error named `--delimiter`, and with that the comments named the fields. | The first line with two values was the header. | Comments are skipped under every delimiter. |
| A second row of names or units, or a row of totals | It became a document, and made number columns text. | It had a row's cells. | The first two stop the import. Totals are skipped if they equal a column's sum. |
| `1E+5`, `-0.0` or JSON's `-0` | A string sub-field or a copy indexed `100000`, `0.0` or `0`. | Numbers passed through `BigDecimal`. | The text is sent where a string field indexes it, and a zero keeps its sign. |

Other messages named the wrong option: `--header-line` for a misspelt `--id-field` or an unknown delimiter, `--no-quotes` for a quoted file with one bad cell
and for JSON in a `.csv` file, and `--encoding` against a byte order mark. Each now names its cause.

## Evidence for a header

| Option | Result |
|---|---|
| Require `--header-line` for every table of text | It refuses `title,brand`, the most ordinary file. |
| Compare capitals and spaces of the first line with the others | It accepts `lamp` above `oak desk` and `pine shelf`. |
| A mapped field, one of about 100 common names, or a name above numbers, booleans, codes or URLs (chosen) | An unknown name costs one option. One common name was too little: `Oak desk,product` passed. It now takes two, or one of 25 that are hardly ever a value, such as `sku`. |

**Cost.** A table of text with only unusual names needs `--header-line 1` or `--id-field`. More files with line breaks in cells need `--quotes`:
`1,"1,2⏎3,4"` does, and a two-line address with a space after each comma does not. The first rule also stopped large, valid exports of descriptions, in which some cell always resembles rows.
So a file needs no option if at least ten of its cells with line breaks, and at least half, cannot be rows. Two stray quotes that someone typed into such a file then went unnoticed, so a row whose every line has exactly the header's cells always needs the option.

A second table of text was stored as rows of the first unless it repeated most names. A line after a blank line now stops the import if half of its cells are common names. A second table with only unusual names cannot be told from rows.

A tester then showed that these rules lost rows of their own. The product `3,Total,17` was skipped because 3 is 1 + 2, so totals are now skipped only at the end, without an id, and if every number is a sum; other cases stop the import.
The header `#sku,title,color` was taken for a comment above a product that had a cell like a name, so the line with mostly known names wins, and otherwise the importer asks.
A first row such as `Desk,unknown` above numbers cannot be told from a header such as `Navn,Pris`, and was lost with exit status 0. Both now need `--header-line`.
Without a known name, a header takes two different words above numbers or codes, and `n/a` or `unknown` is not one. A first row with two such unusual words is still misread.

**Test.** `ImportAmbiguityTest` and `ImportDamagedFileTest`.
