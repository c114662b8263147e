# `search_after` refused a hit's sort values as strings or doubles

- **Found by:** an independent tester (a model).
- **Symptom:** Page 2 got 400 for `"1"` on a boolean, the missing value of a date as a string, or `0.0` on `_shard_doc`. So did `"size": 3.0`.
- **Cause:** Each sort column passed the value to the parser of its field, or to `Long.parseLong`.
- **Fix:** If a column refuses a value that is an integer as a string or double, `SortPlan` passes it that integer. Integer options of a search accept
  `3.0`. As in OpenSearch, a string that a date's own format can parse is a date in that format. Under `epoch_second` that made
  the milliseconds of a hit a date in the year 58,000, and page 2 empty, so a number that gives a year after 9999 is now milliseconds. The remaining strings are [ambiguous, and get 400](bug-ambiguous-date-cursor.md).
- **Cost:** Needs feature version 5.
- **Test:** `ClientRequestsTest.pagesAfterSortValuesAsStringsOrDoubles` and `pagesAfterMillisecondsAsStringsUnderEpochSecond`.
