# `date_histogram` misplaced its bounds

**Found by.** An independent tester (a model).

**Symptom.** With `offset`, bounds selected the day before. With `YYYY-ww` they were read as 1970. A mapping refused
`YYYY-'W'ww`.

**Cause.** Bounds were rounded with the offset, and `DateFormat` ignored week fields.

**Fix.** Bounds are rounded without the offset. `DateFormat.withWeekDates` reads ISO weeks for searches and new mappings,
which store a hidden parameter. A mapping from release 0.1.0 lacks it and keeps its values, so logs replay as before. A bound
in a format such as `YYYY-MM-dd` now gets 400.

**Elsewhere.** `missing` with a week format or `offset` gives the buckets of OpenSearch 3.5. With `YYYY-MM` it gets 400, where OpenSearch ignores the month.

**Test.** `ReferenceResponsesIT`: "date histogram bounds", "week dates". Also
`FieldMappingTest.onlyNewMappingReadsWeekDates`.
