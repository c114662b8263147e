# A joiner could not be abandoned

Found by an independent tester (a model).

## Symptom

With `ratis`, a replacement node restarted during its copy, and its log was then refused. The shard stayed on two copies for as
long as clients wrote.

## Cause

An abandonment waited until the log ended the addition by itself. Ratis checks a joiner's timeout only while the leader has no
other event. Neither log ever gave up a joiner that answers but makes no progress, such as one without the disk reserve.

## Fix

A failed request to a Ratis joiner triggers that check. An abandonment now also tells the log: the built-in one fails the addition
at once, and Ratis gets no further request through to the joiner.

## Cost

None known.

## Test

`LogContract.givesUpASilentJoinerWhileCommandsAreAppended` and
`VoterChangeScenarioTest.joinerThatAnswersButLacksTheDiskReserveDoesNotBlockARepair`.
