# The importer mapped 19-digit integers as `double`

**Found** in the project's own records.

**Symptom.** In a field with one fraction, a search for 1234567890123456789 also found 1234567890123456790.

**Cause.** Any number counted as fitting a `double`. The importer also appended `.0` to such integers, which passed the server's check of an inferred `double`.

**Fix.** A new field with a fraction and an integer that a `double` would round is text. Such an integer never gets `.0`.

**Tests.** `ImportMappingTest.fractionBesideAnIntegerThatADoubleRoundsGivesText` and `cellThatADoubleRoundsIsNotSentAsAFraction`.
