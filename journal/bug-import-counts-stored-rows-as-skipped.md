# The importer counted stored rows as skipped after a lost response

**Found by** an independent tester (a model). No release had this bug.

**Symptom.** With `--version-field`, an import into a new index reported skipped rows, although it had stored them all.

**Cause.** A row with an unknown outcome is sent again. If the first attempt stored it, the second gets 409, which always counted as skipped.

**Fix.** Such rows have their own count, "stored or skipped". The conflict cannot tell the two apart. The exit status stays 0, since the id has that version or a higher one in both cases.

**Cost.** None.

**Test.** `ImportFailureTest.versionConflictAfterAnUnknownOutcomeIsNotCountedAsSkipped`.
