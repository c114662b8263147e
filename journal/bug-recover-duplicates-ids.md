# A recovery duplicated ids

Found by an independent tester (a model). A survivor had missed deletions, and the ids had been created again in a later
generation on another shard. After the recovery, searches returned 95 hits for 81 ids.

## Cause

Nothing compared the revived ids with later generations. A revived tombstone has the same effect one write later, since it
attracts the write to the old partition.

## Fix

A recovery now suspends each survivor before it repairs it. Meanwhile `DuplicateRemoval` lists the documents and tombstones
of each partition that has a later generation on another shard, asks that shard's log for them, and removes those that it
holds. No request sees the shard before that.

Rejected: reading the ids with a search, which omits tombstones and needs the shard to serve.

## Cost

Those ids pass once through the log of the later shard. Generations of a slot are usually on one shard, and then nothing is
read. The log has new commands, in format 3.

## Test

`RecoveryScenarioTest.idOfALaterGenerationIsRemovedFromTheSurvivor` and `LeafIdCursorTest`.
