# A bulk with ignored values reached its timeout

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** Under `false_allow_templates`, 5,000 documents had numbers and strings in 900 new fields. After 30 s, 95% had 503.

**Cause.** Each item whose ignored value [a later field would refuse](bug-later-item-refuses-earlier.md) took a mapping change of its own, without a bound.

**Fix.** Those changes count against the [bound](bug-later-field-refuses-earlier-update.md) of 16 changes or a quarter of the timeout.

**Cost.** Past the bound, as in 0.2.0, a later item's field can give 400 to an earlier item, and a valid item no longer waits for earlier fields.

**Test.** `BulkFieldOrderScenarioTest.itemsWithIgnoredValuesTakeABoundedNumberOfChanges`.
`laterFieldDoesNotRefuseAnIgnoredValueAfterManyMappingChanges` is expected to fail.

**Still slow.** 4,000 mixed actions with 400 new fields, under three names of one index, also reached the timeout, with over 80% unwritten. Each round
extended the mapping with the whole chunk, although past the bound that can only withdraw a strict refusal. Without that pass the bulk took 27 s, and
1.3 s on 0.2.0 (one run each, three shared cores, C1 compiler only). Postponing fewer items past the bound gave 26 s, and was dropped. No test covers this.
