# A recorded swap deleted the only current copy

**Found by** the project's own records.

**Symptom.** The destination of a live reindex lost its majority while the swap was pending. After `kavra recover`, the aliases named the rolled-back destination, and the intact source was deleted.

**Cause.** A pending change omits the shards whose voters a recovery has expelled, so the swap was published without them.

**Fix.** The controller reverts such a swap and cancels the task (`JobPlanner.planSwapReversal`). The indices still get the next epoch, which some shards may have. The source's shards learn of their deletion only after the destination's have the swap; if they already have, the recovery resumes them in a second plan.

**Not covered.** If the metadata group is lost too, the swap still takes effect. The recovered map may lack its publication, and a reversal would then hide the writes that the destination has accepted since. It also takes effect if the destination's majority is unreadable but its nodes are not expelled.

**Cost.** A swap that deletes its source takes one more round of shard commands. No format changes.

**Tests.** `RecoveryOverlapScenarioTest.recordedSwapKeepsItsSourceIfTheDestinationIsLost`; `recordedSwapKeepsItsSourceIfTheMetadataGroupIsLostToo` is expected to fail.
