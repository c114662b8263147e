# A move went on without a voter that was at its column limit

Found by a developer (a model) who read `ImportDownloader`.

## Cause

A voter that refused an export for its heap counted as failing. After 5 s the move continued with the majority, and that voter
had to copy the whole shard, with the columns that it had refused. If a majority refused, each of them downloaded the export
again without a pause.

## Fix

The refusal counts as a lack of space, for which a move waits. The next download starts after 10 s.

## Test

`MemoryLimitScenarioTest.moveWaitsForAVoterWhoseColumnsAreFull`
