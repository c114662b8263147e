# One lost node disabled an intact index

Found by an independent tester (a model). A node failed just before an alias switch from an index with three copies to one
with a single copy. Even after `kavra recover`, the first refused every request and the second could not be deleted.

## Cause

A change becomes visible once every shard of all its indices has applied it. Only deletions skipped permanently lost shards,
and the deletion waited for the pending change.

## Fix

Every change skips permanently lost shards, which serve nothing. A recovery gives a shard the pending schema instead of the
published one, or the shard would stay an epoch behind. Cancelling the change was rejected: its epoch would be used again,
and shards ignore an epoch that they have.

## Cost

None.

## Test

`RecoveryScenarioTest.changeOfSeveralIndicesEndsWithoutAShardThatHasNoCopy`.
