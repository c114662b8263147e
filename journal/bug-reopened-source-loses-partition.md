# Reopening the source of a move lost its partition

**Found by** a model reading the code, and reproduced in the simulation.

One recovery abandons the source, whose logs are unreadable, and continues the target from an outdated survivor. A second one reopens the source.

| State of the target | How it showed | Fix |
|---|---|---|
| It lacks the import or the activation, and the source has dropped the partition | The map named the target, which answered 503 for ever | A shard that lacks one of its partitions is suspended through its log, and the next plan of the same command recovers it |
| It has the import without its files, and the source has the partition | The move completed, and 8 of 20 documents were lost | The first recovery aborts that import |
| It has completed a move that the map has lost | It dropped the only copy in favour of the source | It keeps a partition whose move is newer than the map from which the recovery started |

In the first state the planner also repeated a refused move without a pause, until the simulated disks were full. It now waits 1 s.

**Cost.** A target that is recovered again has one copy until the cluster has made more.

**Test.** `InterruptedRecoveryTest`, cases `REOPENED_SOURCE_AND_*`.
