# An abandoned creation broke another index of its alias

Found by an independent tester (a model). That index answered 503 under green health, and after its next mapping change missed documents.

## Cause

The creation advances the epoch of the other indices of its aliases. A new shard of such an index got that epoch, and the abandonment freed it for another schema.

## Fix

A new shard gets the published definition while the creation can be abandoned. An abandonment also publishes the other indices' epoch, which changes nothing
else. So it does not matter who has seen it: a recovery, a snapshot, a move or a controller of 0.4.0.

## Cost

One more schema change after an abandonment. Shards serve both of its epochs.

## Test

`AbandonedCreationScenarioTest`, with `SchemaEpochChecker`.
