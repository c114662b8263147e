# A repair used up the disk reserve

Found by the project's own records.

## Symptom

On disks that were 55% full, the repair after a lost node left a node with 15 to 49 MiB, and writes got 503.

## Cause

An engine measured the free space only after its own flushes and merges, or if its last figure was already too small. The target of moves never flushes,
so it merged its imports by a figure from before they arrived. Merges and downloads also reserved the same space independently.

## Partial fix

An engine measures after loading each import, and at each periodic check while it has several segments. The figure counts running downloads as complete,
and the download of a move leaves the space of running merges. The copy of a checkpoint still ignores them, since a repair must not wait for a merge.

## Still open

The reproduction still fails. In one run each, the lowest free space was 27 MiB before the fix and 60 MiB after it, and one bulk got 503 in both.
In the second, one of the two fullest nodes had an export of 32 MiB beside a rewrite of its source. `ExportWriter.checkFreeSpace` ignores what merges and
downloads have reserved, and reserves nothing itself. A merge may also take all the space above the reserve, which leaves none for the logs.
An export cannot simply require the reserve, because a full node must be able to drain. One account for all three is untried.
`ScarceDiskMergeTest.exportWaitsForSpaceThatOtherWorkHasReserved` is expected to fail.

## Cost

One `statvfs` for each such check. A move on a scarce disk can wait for a merge.

## Test

`ScarceDiskMergeTest.importsStartNoMergeInSpaceThatWasTakenSinceTheLastFlush`.
