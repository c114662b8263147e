# No search replica replaced a lost voter

Found by an independent tester (a model).

## Symptom

Five nodes held three voters and two search replicas. A lost voter kept its vote, and a second failure stopped the shard.

## Cause

The lost node stayed a candidate to make up the copy count, so the layout counted as up to date.

## Fix

Each run of the planner selects the voters again within the planned hosts, with lost nodes last. Hashing node states into the
fingerprint would have planned the whole index again, and resumed suspended balancing.

## Cost

None known.

## Test

`CopyCountScenarioTest.searchReplicaReplacesALostVoterAlthoughEveryNodeHasACopy`.
