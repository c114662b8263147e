# The slow log omitted searches with `pit`

- **Found by:** an independent tester (a model).
- **Symptom:** No line for a search with `pit`, or with a name that `ignore_unavailable` skipped.
- **Cause:** `SlowLog` resolved the index expression again, with default options, and read a 404 as no threshold.
- **Fix:** It takes the threshold from the indices that the search resolved, and resolves the expression only for a search that failed before that.
- **Cost:** None.
- **Test:** `MonitoringIT`, in its check of the slow log.
