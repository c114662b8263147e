# With less free disk space than columns, deletes freed nothing

**Found by.** An independent tester (a model), in an unreleased build.

**Symptom.** With 96 MiB free and 90% of 300,000 documents deleted, writes got 503 for good, although a rewrite of 39 MB would have freed 350 MB.

**Cause.** Merges [leave the space of the next checkpoints free](bug-full-disk-deletes.md). That included the columns of dead documents, which only a merge removes.

**Fix.** The rewrite of a segment that is over 30% dead leaves only the space of its own replica's next checkpoint, without the dead documents.

**Test.** `ScarceDiskMergeTest.deadDocumentsAreRemovedWithLessFreeSpaceThanTheirColumns`.
