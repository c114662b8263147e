# A voter change beside one full disk stopped the group

Found by an independent tester (a model).

## Symptom

A group of two voters, one with under 16 MiB free, gained a third. The joiner never became a voter, and every write got `write_outcome_unknown`.
After a node had returned with an empty disk, the metadata group stopped too.

## Cause

The leader withholds entries from a nearly full follower if the others are a majority. It counted the voters of the log, which included the joiner.
Acknowledgements need a majority of the previous voters until the change is confirmed, and so needed the paused follower.

## Fix

`GroupLeader` tells the log which voter sets acknowledge. `Leader.hasMajorityWith` requires a majority of each, which also corrects the checks of the disk
reserve and the memory limit. Acknowledging by the log's voters would break the read barrier.

## Cost

The full follower receives the entries of the change. Writes that need the disk reserve are refused until it is confirmed, as before it.

## Test

`FullVoterScenarioTest`.
