# The balancer moved light partitions back and forth

Found by an independent tester (a model).

## Symptom

Small indices with four slots, three shards and eight generations made 52 moves in 90 s of overwrites, of which 28 reversed an
earlier one.

## Cause

Balancing started and stopped at the same gap of 2%, and the sizes of small generations drift by more.

## Fix

Where slots are split, balancing starts only at a gap of 1 MiB or a quarter of the mean shard, and then continues to 2%. Shards
over 50 MiB behave as before.

## Cost

Shards of such an index can differ by up to 1 MiB.

## Test

`PartitionBalancerTest`.
