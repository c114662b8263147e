# An expelled majority acknowledges writes that are lost

Found by the project's own records, and confirmed by an independent tester (a model). `kavra recover` ran on the minority
side of a partition. The majority served a stale read and acknowledged a write, which was gone after the partition healed.

## Cause

The two sides exchange no message, and no protocol can avoid the result. Take three runs, in which no message crosses
between the survivor S and the majority M:

- S is dead. M must go on serving, or one failed node would stop the cluster.
- M is dead, and the operator confirms a recovery. S must go on serving, or there is no recovery.
- Both run, and the operator confirms a recovery.

M observes the same in the third run as in the first, and S the same as in the second, so both serve. A read on one side
then misses a write of the other, and two conditional writes to one document can both succeed, so no later merge keeps both.
A lease does not help: M renews its own, and one that needed S would break the first run. Only something that both sides
reach could decide, and that is the operator, who must stop M first.

One part was avoidable: a returning node deleted its old data as soon as it had rejoined, and with it the only copy of those
writes.

## Fix

A quarantined member that a recovery has expelled, or continued without, stays on disk until an operator deletes it. The
stale reads and the loss from the cluster remain open.

## Cost

Such a node needs disk space for its old data beside its new replicas.

## Test

`RecoveryScenarioTest.expelledNodesKeepTheirData`. `writesOfAnExpelledMajoritySurvive` is expected to fail.
