# An unquoted line break became two rows

**Found by** an independent tester (a model).

**How it showed.** Under `id,title,price`, the row `2,Desk⏎lamp,29.99` was stored as the documents `2` and `lamp`, with exit status 0.
A file that was truncated within its last row gave no error either.

**Cause.** The importer guessed that the missing cells of a short row were empty.

**Fix.** A row with fewer cells than the header is rejected with its line, unless `--short-rows` says that the guess is right. Rows that are too short
or too wide no longer affect the type of a column. Rejecting only neighbours whose widths add up to the header's was not built: it is another guess, and misses truncation.

**Cost.** Files that omit trailing empty cells need the option. A line break in the first or last cell leaves one complete row, which is stored; the other
part is rejected, so the exit status is 1. Truncation within the last cell cannot be detected.

**Test.** `ImportDamagedFileTest.rejectsARowThatIsNarrowerThanTheHeader` and `shiftedCellsDoNotChangeTheTypeOfAColumn`.
