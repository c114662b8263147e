# A move restarted whenever a large document changed

Found by the project's own records. Release 0.1.0 let updates grow a
document past 15 MB. Each price update of such a document aborted the move of its partition, so a drain might never end.

## Cause

A changed document is sent whole, and had to fit one log entry.

## Fix

A batch over 1.5 MiB is sent in parts. The target keeps them in its replicated state, and applies them with the last one if
their checksum matches. Otherwise its position is unchanged, and the source sends them again.

Parts of 4 MiB, the first choice, did not fit one entry together with the largest schema.

## Cost

The target holds the parts of one document for each importing partition in memory and in checkpoints. The log has a new
command, in format 3.

## Test

`MoveScenarioTest.changeThatExceedsALogEntryIsSentInParts`, and `MoveApplierTest` for a restart between two parts.
