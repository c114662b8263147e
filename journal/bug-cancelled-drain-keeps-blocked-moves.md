# The waiting moves of a cancelled drain blocked all others

Found by an independent tester (a model).

## Symptom

120 s after the cancellation, 29 moves still waited, and three nodes refused new documents beside three empty ones.

## Cause

A waiting move was aborted only if its target drained. It counted as finished for the balancer, and as running for the limits on moves.

## Fix

`MoveScheduler.findObsoleteMoves` plans without the failing moves, and aborts those that the plan does not need. Failing moves limit only further moves
between the same shards.

A timeout was rejected: it would abort and export the same move indefinitely, and hide its `failure` in between.

## Cost

More failing exports can exist at once, within the limits on disk space.

## Test

`TightPlacementTest.cancelledDrainAbortsItsFailingMovesAndStartsOthers`.
