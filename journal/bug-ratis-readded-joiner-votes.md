# With Ratis, a joiner voted as the voter that it once was

Found by an independent tester (a model).

## Symptom

A node was drained and added again while another voter was down. It restarted during its copy, and was cut off together with that
voter. The two elected a second leader, and both sides acknowledged writes.

## Cause

Its partial log ended in an old configuration that listed it. Unlike the built-in log, Ratis had no record that a joiner has yet
to catch up.

## Fix

`Admission` keeps a marker file until the joiner holds the leader's configuration entry, which Ratis requires before it promotes a
node. Until then the joiner refuses every request whose sender lists it as a voter. A log with the marker does not open again,
because Ratis could elect it alone under an old configuration.

## Cost

With `ratis`, a joiner that restarts early in its copy begins again.

## Test

`LogContract.countsNoJoinerAsTheVoterThatItsNodeOnceWas` and `RatisRecoveryTest.refusesTheLogOfAJoinerThatHadNotCaughtUp`.

The tester's steps no longer reach the bug, because a drain now waits while another voter is down. They were repeated unchanged on
two builds with that wait patched out: they failed without `Admission`, and passed with it.
