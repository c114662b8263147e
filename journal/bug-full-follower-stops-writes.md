# One follower with a nearly full disk stopped a shard's indexing

**Found by.** An independent tester (a model), in an unreleased build.

**Symptom.** One of three voters had 130 MiB free. After 37,000 replacements of documents, the shard refused all further ones for the column limit, until that follower was stopped.

**Cause.** The follower had no space to merge, so its dead columns reached the limit, which a leader applies to the whole shard. [More space for rewrites](bug-full-disk-never-merges.md) did not help, because its live columns alone exceeded the free space.

**Fix.** The column limit of a follower without the disk reserve does not count while a majority with the reserve responds. At 25% past the limit, that follower gets no entries. The cost is then one current copy fewer, and yellow health, until space is freed.

A first attempt stopped its entries at the limit itself. Another tester showed that, with every voter at the limit, it then missed the deletes that would have freed its memory.

**Test.** `DiskSpaceScenarioTest.columnLimitOfAFollowerThatCannotMergeCountsOnlyWhileTheMajorityNeedsIt`.
