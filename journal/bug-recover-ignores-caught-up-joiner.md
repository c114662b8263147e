# A recovery abandoned a shard although a joiner had all its documents

Found by a model reading the code, and reproduced in the simulation.

## Symptom

The only voter of a shard was lost, or its log damaged, after a joiner had caught up and before the map listed it as a voter.
`kavra recover` reported that no copy was left.

## Cause

Only the copies that the map listed as serving counted as survivors.

## Fix

Each node reports the replicas that have applied a read index of their leader since they opened, and those count too. A joiner
that has restarted since, or still copies files, does not count: continuing from it could delete the only complete copy. If only
the checkpoint of the voter is damaged, the joiner already supplied a new one without a recovery.

## Cost

None known.

## Test

`SingleCopyFaultScenarioTest.joinerThatHasCaughtUpKeepsTheDocuments`.
