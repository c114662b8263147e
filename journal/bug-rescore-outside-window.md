# `rescore` failed on hits outside its window

**Found by.** An independent tester (a model).

**Symptom.** A search that worked on one shard got 400 on four, since a hit below the window lacked the field of a function.

**Cause.** Each shard scores its candidates before the window of the whole search is known, and threw at once.

**Fix.** The reason travels with the hit in place of its score, and `ResultMerger` throws it only for a hit in the window. A
batch with a failure is scored again hit by hit.

**Test.** `ReferenceResponsesIT`: "functions on excluded documents". Also `PlacementIndependenceIT`.
