# A bulk with ignored values reached its timeout

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** Under `false_allow_templates`, 5,000 documents had numbers and strings in 900 new fields. After 30 s, 95% had 503.

**Cause.** Each item whose ignored value [a later field would refuse](bug-later-item-refuses-earlier.md) took a mapping change of its own, without a bound.

**Fix.** Those changes count against the [bound](bug-later-field-refuses-earlier-update.md) of 16 changes or a quarter of the timeout.

**Cost.** Past the bound, as in 0.2.0, a later item's field can give 400 to an earlier item, and a valid item no longer waits for earlier fields.

**Test.** `BulkFieldOrderScenarioTest.itemsWithIgnoredValuesTakeABoundedNumberOfChanges`.
`laterFieldDoesNotRefuseAnIgnoredValueAfterManyMappingChanges` is expected to fail.

## Several names of one index

4,000 mixed actions with 400 new fields, under three names, took 27 s on three shared cores. Each round of each name's group scanned the whole
chunk for fractions, and extended a copy of the mapping with all of it. Those passes had 73% of the CPU samples.

**Fix.** A write keeps its scan for as long as the mapping stays the same. The extension stops at the first postponed write that needs a field.

| Build | Five such bulks, one run each, one node on four shared cores |
|---|---|
| 0.2.0 | 0.4 to 1.1 s |
| Before | 9.6 to 17.5 s |
| With kept scans | 6.4 to 9.7 s |
| Also with the shorter extension | 4.5 to 6.2 s |

**Test.** `MappingExtensionTest.writeIsScannedOnceForEachMapping`.

**Open.** Such a bulk still takes 17 mapping changes, and each validates its remaining items again.
`BulkFieldOrderScenarioTest.independentUpdatesTakeOneMappingChange` is expected to fail.

The bound was [replaced later](bug-many-mapping-changes-lose-order.md), and both tests that were expected to fail now pass.
