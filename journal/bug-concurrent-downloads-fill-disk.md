# Two downloads filled a disk together

Found by an independent tester (a model).

## Symptom

A node returned with an empty disk that held either of two shards. Both downloads started, the disk filled, and neither shard was
repaired.

## Cause

Each download checked the free space without reserving it. The partial files then stayed, because a replica is deleted only after
the membership file has been replaced, which needs space.

## Fix

Downloads reserve what they have yet to write, and leave the disk reserve. The node keeps a file of twice the size of its
membership file, and deletes it when that cannot be written.

## Cost

A copy needs up to 64 MiB more free space than before.

## Test

`FileTransferTest.refusesTheSecondOfTwoCopiesThatFitOnlySingly` and
`DiskSpaceScenarioTest.replicaIsDeletedFromADiskWithoutAFreeByte`.
