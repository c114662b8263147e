# The balancer moved light partitions back and forth

Found by an independent tester (a model).

## Symptom

Small indices with four slots, three shards and eight generations made 52 moves in 90 s of overwrites, of which 28 reversed an
earlier one.

## Cause

Balancing started and stopped at the same gap of 2%, and the sizes of small generations drift by more.

## First fix, which was not enough

Where slots are split, balancing started only at a gap of 1 MiB or a quarter of the mean shard, and then continued to 2%.
A later checked history still made 226 moves of 41 partitions in 82 s. Its index had 182 documents in four of 16 generations, of 4 to 250 KB
each, on a ring of five shards. One document was then several percent of a shard, and the balancer closed each gap with its lightest units, the empty partitions.

A model of that index made 1,727 moves in 100 rounds. With partitions of 60 to 100 MB it made 3,085, so no tolerance for small indices could have fixed it.

## Fix

The weights no longer fluctuate, and the second tolerance is gone. A partition weighs at least 1 MiB, and a generation keeps its highest size until it has
shrunk to half. Lowering a weight therefore takes the deletion of half a generation, which pays for the moves. Both models make no move in those 100 rounds.

A maximum over a time window was the other option. It needs a clock, and any cycle longer than the window still moves partitions.

## Cost

Where slots are split, a generation that has shrunk counts up to twice its size, and partitions under 1 MiB are balanced by count.

## Test

`PartitionBalancerTest`.
