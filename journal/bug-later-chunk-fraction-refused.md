# A fraction in a later chunk of a bulk was refused or truncated

**Found by** an independent tester (a model).

**How it showed.** A bulk had 5,000 prices of 20 and then 19.99, in a new field. The last got 400. With a template for integers it was indexed as 19.

**Cause.** The inference looked for fractions only in the current chunk.

**Fix.** At its first new field in an index, a bulk also scans its later chunks.

**Cost.** One more parse of those chunks, on the coordinator's executor; not measured.

**Test.** `BulkFieldOrderScenarioTest.fractionInALaterChunkGivesADoubleField`.
