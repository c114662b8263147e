# A numeric update did not index a field that was mapped later

**Found by** an independent tester (a model).

**How it showed.** Under `dynamic: false_allow_templates`, or for a `null` whose field was later mapped with `null_value`, a price update left the field unindexed.

**Cause.** `UnindexedFieldState` assumed that only `dynamic: false` leaves values unmapped.

**Fix.** It also considers `false_allow_templates`, and a new field with `null_value` or `copy_to`. The resulting reads count against an entry's budget, so
a partition adopts the rules at its first write of version 3, and the manifest (version 4) records that.

**Rejected.** Changing the rules for all entries: replicas that replay the mapping change would diverge from those with a later checkpoint.

**Cost.** In a partition that has documents of an earlier release, the first numeric update of each document after the upgrade, and after each new field, reads its source.

**Elsewhere.** On nodes, a late `null_value` is indexed by an update, also one that a move passes to `putState`.

**Test.** `UnindexedFieldStateTest.valueThatAnyModeLeftUnmappedIsIndexedByAVersion3Update`, and `MovedChangeTest.firstChangeOfVersion3IndexesALateField`.
