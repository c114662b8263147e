# The importer indexed codes beside a date as dates of 1970

**Found by** an independent tester (a model).

**How it showed.** A column of `2026-01-02`, `00952` and `20260304` became a date, with exit status 0. `TBD` after `2026-01-02` and `2026-03` was rejected.
No release had these two bugs. `maybe` after `false` was rejected if an earlier file had only booleans.

**Cause.** A string counted as a date if the format parsed it, and the format includes `epoch_millis`. A CSV column is represented by one cell of each kind,
and the cell that stood for all text could itself fit a date or a boolean.

**Fix.** A string fits a new date field only if it would infer that field. Boolean cells are a kind of their own.

**Cost.** A column of dates and months, such as `2026-03`, is text, as in release 0.2.0.

**Test.** `ImportMappingTest.mapsAFieldWhoseFirstValueWouldExcludeALaterOne` and `booleanCellDoesNotHideTheTextOfALaterFile`.
