# A long `more_like_this` text over many fields got 413

**Found by.** An independent tester (a model).

**Symptom.** A text of 2,000 words over 41 fields got 413 on a node with 512 MB and 8 shards. Release 0.4.0 answered it.

**Cause.** The counting round has one key for each word and field. `StatisticsTask` reserved a map entry for each key on every shard, also for a count of 0, which the result omits.

**Fix.** It keeps only counts above 0, and skips the lookup in a leaf that lacks the field.

**Cost.** None. The number of keys is still the product of words and fields.

**Test.** `MoreLikeThisTest.absentTermsReserveNoMemoryOnTheShard`.
