# What the importer may infer

## Problem

The importer scored four delimiters on 50 rows, took the first wide row for the header, and dropped rows that looked like
totals. Ordinary files were misread with exit code 0: `1,red|wool|winter|sale|new` under the header `id,tags` was split on `|`,
an opening quote in a TSV cell merged rows up to a later `27"`, and the SKU `12E3` became 12000.

## Decision

Read only the extension and the header to find the dialect. Where two readings remain, stop and name the option.

| Case | Options | Chosen |
|---|---|---|
| A line with one value above a wider line | A title, or the header of a one-column file | A title only if it is padded or set apart, or the next line has `--id-field`; else stop |
| Quotes in TSV | Always literal, which breaks spreadsheet exports; always quoting, which breaks database dumps | Literal if quoting is invalid; stop if a quoted cell holds a tab |
| A stray quote in a comma-separated file | Compare the row shapes of both readings | Stop if the joined lines could be rows ([the rules](bug-import-guesses-header-and-rounds-barcodes.md)). |
| `38,40` | A number, a list, or stop | A number after semicolons, which is how locales with decimal commas save files; else stop |
| A `Total` row | Reject, warn or import | Skip it with a note if its label is its only text and a cell is its column's exact sum. Otherwise import it: `Total` is also a brand of engine oil. |
| A text column whose first cell is a date | Reorder the rows, or map the field | Map it as text before sending. Four senders run at once, so the order of rows decides nothing. |

## The field limit

The Icecat catalogue has 5,366 distinct fields, and the quick start stored 9,816 of its 19,406 rows. On three nodes that shared three cores, `"dynamic": false` stored
all in 11 s, but leaves attributes unsearchable. A higher limit stored all in 46 s. The importer now raises the limit of an index that it creates, and says so.
