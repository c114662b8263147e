# A copy of the wrong replica outvoted the correct one

Found by the project's own records, and shown on real processes by an independent tester (a model).

## Symptom

The leader's copy was wrong, and another node was lost. Its replacement copied the leader. The next comparison gave `minority_differs`,
and deleted the only correct copy.

## Cause

`DigestTally` counted every voter as an independent result.

## Fix

A replica stores a `copied` marker before it installs a peer's checkpoint, and deletes it when a comparison confirms its digest. Unless all
replicas agree, a majority needs at least two replicas without the marker, and more than any other digest has among the voters.
After `no_majority`, [no copy is made](bug-drain-of-wrong-copy-spreads-it.md). A removed replica is kept in `quarantined-replicas/`.

Health also omitted comparisons that stayed `incomplete`. It is now yellow, and names the shard, from the third in a row.

## Cost

Feature version 5 adds a field to the digest reply, the replica report and the health summary. Until the first comparison after a copy, a
difference between the two other replicas needs an operator.

## Test

`DigestTallyTest`; `ComparisonScenarioTest.copyOfAWrongReplicaDoesNotOutvoteTheCorrectOne`, `copyCountsOnceAComparisonHasConfirmedIt` and `healthReportsComparisonsThatStayIncomplete`.
