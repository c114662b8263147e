# A row with an invalid version decided the outcome of other rows

**Found by** an independent tester (a model), from the code. No release had this bug.

**Symptom.** One fraction in a CSV `--version-field` column rejected every row. The values of a row that was rejected for its version could make a field `text`.

**Cause.** The cell `5` was [rewritten as `5.0`](bug-import-rewrites-integers-for-strings.md) before the version was read. The first pass observed rows that the second rejects.

**Fix.** Both readers omit a row without a valid version from the first pass, as they do one without an id.

**Cost.** None. A row that the server skips for an outdated version is still observed, since only its write shows that.

**Test.** `ImportMappingTest.rowWithoutAValidVersionAffectsNoOtherRow`.
