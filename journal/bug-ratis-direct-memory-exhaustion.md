# With Ratis, 31 replicas exhausted direct memory

Found by an independent tester (a model).

## Symptom

On a 512 MB heap, the creation of the 31st index hung. After a restart, the intact log of an older index counted as corrupt.

## Cause

Each Ratis log allocates a direct buffer of 16 MiB, the size of the largest entry, and nothing limited their number. Every failure
of the start was reported as corruption, which gets a replica deleted.

## Fix

Only the check of the files reports corruption. Nodes report how many logs fit into three quarters of their direct memory. The
controller commits no new shard beyond that, so a creation or restore gets 400, and it adds no voter to a full node. A smaller
buffer is no option: Ratis refuses one below the entry limit.

## Cost

With `ratis`, a node holds about one replica for each 21 MiB of direct memory. Existing replicas beyond that still open.

## Test

`RatisRecoveryTest.reportsNoCorruptionIfTheServerCannotStartForAnotherReason` and
`CopyCountScenarioTest.indexWhoseLogsExceedTheMemoryOfANodeIsRefused`.
