# The migration guide's import overwrote newer writes

**Found by** an independent tester (a model).

**Symptom.** The guide said that external versions protect newer writes from the copy. An imported export restored an old price and a deleted listing.

**Cause.** `kavra import` had no way to send a version.

**Fix.** `--version-field` writes each row with an external version. A 409 counts as skipped, and does not fail the import. The guide names the option. A delete [keeps its version for days](bug-import-revives-deleted-listing.md).

**Not chosen.** Create-only writes need no version, but revive deleted listings.

**Tests.** `ImportCommandTest.versionFieldKeepsNewerDocuments` and `rowWithoutAValidVersionIsRejected`. The original script passes as soon as the guide's sentence changes, so a copy that passes the option was run too.
