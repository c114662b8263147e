# Updates of large documents kept a move from ending

Found by an independent tester (a model). With price updates on 24 documents of 600 KB, a move was still in `catching_up`
after 130 s.

## Cause

The fence needs the pending changes to fit one batch. Writes were delayed only beyond a margin of 20,000 changes, which a
few documents never reach.

## Fix

Every 3 s the permitted lag falls to the highest lag of that period, so an unused margin expires. Delays apply only while
the target answers within a second, so a backlog of at most eight documents is also fenced after 16 batches, and sent
afterwards.

Rejected: lowering the permitted lag by the bytes sent. With thousands of large documents pending, it would stop all writes
until the target had stored the last.

## Cost

A burst of writes in a catch-up of more than 3 s is delayed earlier.

## Test

`CatchUpControlTest.updatesOfAFewLargeDocumentsWaitUntilTheTargetHasCaughtUp` and
`MoveScenarioTest.moveEndsAlthoughTwoLargeDocumentsChangeDuringEveryBatch`.
