# A recovery dropped a partition that the survivor held

Found by the project's own records, and confirmed by an independent tester (a model). All nodes crashed within a second of a
move, and only one outside the metadata group returned. The recovery left 1,563 of 1,600 documents.

## Cause

The stored map was older than the shards, and the repair dropped whatever the map did not assign. A shard that was ahead in
its generations or its schema had the same problem.

## Fix

A survivor's partitions are known only once it has applied its whole log, which needs the forced change of voters. So that
change is made twice: the first suspends the shard, the second repairs and resumes it. In between, the recovery reads every
shard of the index, and `MapRepair` corrects the map's owners, generations, moves and schema.

A shard with a majority keeps what it owns. Otherwise the copy with the highest `_seq_no` wins. The highest move epoch would
choose a target that has lost the import over a source that still has the documents.

The first version looked for suspended shards at their voters, and never found a survivor that was a search replica (seed 11
of `LostMajorityRun`).

## Cost

A recovered shard resumes only after every remaining shard of its index has answered.

## Test

`RecoveryScenarioTest.shardsThatAreAheadOfTheMapKeepTheirDocuments`.
