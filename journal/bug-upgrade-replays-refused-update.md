# An upgrade after a crash replayed old entries by new rules

**Found by** an independent tester (a model).

**How it showed.** Release 0.1.0 was killed and 0.2.0 started. An update that had got 400 was applied, which shifted later `_seq_no` values, so
50 acknowledged conditional updates failed. Documents with a member such as `"qty."` vanished. Replicas with different checkpoints diverged.

**Cause.** The log holds operations. `ShardEntry.decode` discarded the format version, so every entry was parsed by the newest rules.

**Fix.** `FeatureVersion` reaches the parser. For version 1, `Version1Values` has the numbers and dates of 0.1.0, names keep trailing dots, and
`Version1MemberValidator` repeats its checks of unmapped members. Comparing the two releases showed two more differences: 0.1.0 validated every
unmapped value of an updated document against its inferred type, and it had no limit on the length of a name. A document with over a million
values is now parsed strictly; the former fallback to `parseStored` accepted values that 0.1.0 had refused.

Entries of 0.1.0 that 0.2.0 has already replayed cannot be repaired, because later entries were applied to the result.

**Rejected.** Requiring a clean stop: a stopping node writes checkpoints for only 10 s.

**Cost.** Entries of version 1 are replayed without the fast scanner, and compile a date pattern for each value. Not measured.

**Test.** `EntryVersionTest`, `CrashedLogIT`, and `UpgradeIT.everyReplicaKeepsTheOutcomesOfGeneratedWrites`.
