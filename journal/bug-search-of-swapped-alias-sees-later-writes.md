# A delayed search of a swapped alias saw later writes to the old index

No release had this bug.

**Symptom.** Two indices held 100 documents each. A client swapped their alias, and emptied the old index once the swap was acknowledged. A concurrent count of the alias
returned 51, in three of four runs on five processes. It had started while the swap was stalled, on a node that then lost contact with the controller and, for a time, with one shard.
Started before the swap, with the same cuts, it returned 100 in both runs.

**Cause.** A [read under the pending epoch](bug-stalled-alias-change-blocks-index.md) confirmed that the change was unpublished at the first refusal, beside its repeated sub-requests.
A shard could take its snapshot any time later.

**Fix.** `PendingEpochReads` confirms after the last reply, so every snapshot precedes the publication. That adds one round trip, only to reads that meet a pending change.

**Test.** `SchemaStallScenarioTest.delayedSearchOfARemovedAliasSeesNoLaterWrite`.
