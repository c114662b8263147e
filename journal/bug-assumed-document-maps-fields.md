# An update that got 404 mapped its fields after an assumed creation

**Found by.** An independent tester (a model).

**How it showed.** A bulk indexed an id with a stale `if_seq_no` (409), updated it with a `code` of 1 (404) and indexed another id with a
`code` of "abc". The last item got 400. A delete through an alias between the first two items had the same effect.

**Cause.** The inference skipped the update's probe after any earlier write to its id, also a conditional one. It did not see valid writes under another name.

**Fix.** Every update that adds a field is probed, and the inference sees all unfinished writes to the index. Past the
[bound on mapping changes](bug-later-field-refuses-earlier-update.md), only an unconditional write replaces the probe. The old effect remains there if the shard refuses that write.

**Cost.** One more log round and mapping change for such an update, within that bound.

**Test.** `BulkFieldOrderScenarioTest.updateAfterAConflictingIndexActionAddsNoField` and `updateAfterADeleteUnderAnotherNameAddsNoField`.
