# A stream of new fields stalled searches on a healthy cluster

**Found by.** An independent tester (a model).

**How it showed.** While four clients wrote 900 documents with a new field each, a simple search took up to 3.5 s.

**Cause.** The shards were nearly always one schema epoch ahead of the published map, and refused that one.

**Fix.** Shards now [serve the previous epoch](bug-k17-healthy-shard-blocked-by-new-field.md) during such a change.
The script's slowest search took 0.15 s.

**Cost.** None beyond that fix.

**Test.** `SchemaStallScenarioTest.requestsSucceedForAsLongAsADynamicFieldIsStalled`.
