# A search replica that paused for its columns does not resume after deletes

Found by an independent tester (a model). A search replica with a smaller heap than the voters was loaded past 1.5 times
its column limit. After most documents were deleted, health stayed yellow for the 40 s observed. In the simulation it is
still yellow after 15 repair delays, also if 500 more writes follow the deletes.

## Cause

`BacklogPolicy.shouldPauseApplying` stops a search replica while its columns are overrun, so it never applies the deletes
that would free them. The controller does not replace it.

## Fix

Open; none was attempted. The controller could replace a replica that stays paused.

## Test

`PausedSearchReplicaScenarioTest.replicaResumesAfterDeletes` is expected to fail. The simulated engine derives the overrun
from its document count. `replicaResumesOnceItsNodeHasMemory` is the control.
