# A search replica that paused for its columns does not resume after deletes

Found by an independent tester (a model). A search replica with a smaller heap than the voters was loaded past 1.5 times
its column limit. After most documents were deleted, health stayed yellow for the 40 s observed. In the simulation it was
still yellow after 15 repair delays, also if 500 more writes follow the deletes.

## Cause

`BacklogPolicy.shouldPauseApplying` stops a search replica while its columns are overrun, so it never applies the deletes
that would free them. The controller does not replace it.

## Fix

A replica that has been paused for its memory for 60 s, with committed entries waiting, copies a checkpoint that includes them.
If both states do not fit its heap, it is removed and added again, as on a full disk.

Replacing it at once would not be enough: a new replica replays a short log from its start, and pauses at the same entry.

Cost: while the data does not fit, a peer writes a checkpoint each minute in which the shard had writes, and the replica copies it.

## Test

`PausedSearchReplicaScenarioTest.replicaResumesAfterDeletes`. The simulated engine derives the overrun from its document count.
