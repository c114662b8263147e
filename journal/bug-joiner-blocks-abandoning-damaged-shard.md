# An empty joiner hid the loss of a shard

Found by an independent tester (a model).

## Symptom

The only complete copy had a damaged checkpoint while a joiner was listed. `kavra recover` found nothing to do, and the index
could not be deleted.

## Cause

The plan required every remaining host to report a damaged checkpoint, and a joiner has none.

## Fix

Only complete copies are considered, if any is left.

## Cost

None known.

## Test

`SingleCopyFaultScenarioTest.damagedCheckpointIsListedForRecoveryDespiteAnEmptyJoiner`.
