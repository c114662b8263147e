# A recovery without a move's files applied refused creates

Found by the project's own records. Documents held the source of a `create` that had got 409.

## Cause

The log holds operations, not outcomes. The survivor replayed them against an empty partition.

## Fix

In a slot without its files, `IncompleteReplayFilter` applies a write only if its outcome is known: unconditional replacements and deletes, other writes to an id whose
content is known, and conditions on an id whose version is known too. Only the survivor replays these entries, and it then writes the checkpoint that the others copy, so no feature version is needed.

## Cost

Such a recovery also loses acknowledged creates and conditional writes of new ids in that slot, which it cannot tell from refused ones.

## Test

`TargetWithoutFilesRecoveryTest.replayWithoutAnyCopyOfTheFilesAppliesNoRefusedWrite`.
