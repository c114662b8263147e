# Each upload decoded the earlier snapshots again

Found by an independent tester (a model).

## Symptom

The second snapshot of 160 indices ended the node, and again after a restart.

## Cause

Every shard's upload decoded up to three snapshots, with the definitions of all their indices, and all uploads did so at once.

## Fix

The uploads of one job on a node share `BaseSnapshots`, which decodes each snapshot once, one at a time, and keeps only its files.

## Cost

If an earlier snapshot cannot be read, no upload of that job on that node shares its files.

## Test

`FileRepositoryTest.uploadsOfOneJobReadAnEarlierSnapshotOnce`. No test in the suite measures the heap.
