# One follower with a nearly full disk stopped a shard's indexing

**Found by.** An independent tester (a model), in an unreleased build.

**Symptom.** One of three voters had 130 MiB free. After 37,000 replacements of documents, the shard refused all further ones for the column limit, until that follower was stopped.

**Cause.** The follower had no space to merge, so its dead columns reached the limit, which a leader applies to the whole shard. [More space for rewrites](bug-full-disk-never-merges.md) did not help, because its live columns alone exceeded the free space.

**Fix.** A follower that is at the column limit and lacks the disk reserve gets no entries, and its limit does not count, while a majority with the reserve responds. The cost is one current copy fewer, and yellow health, until space is freed.

**Test.** `DiskSpaceScenarioTest.columnLimitOfAFollowerThatCannotMergeCountsOnlyWhileTheMajorityNeedsIt`.
