# A drain waited for as long as its target's leader was cut from one voter

Found by the simulation of each lasting fault at each step.

## Symptom

One link between two voters of a new shard was cut. No move into that shard started, and the drain did not end within six
simulated minutes.

## Cause

A move waits until its target has as many usable copies as its source. The cut voter received no entries, and nothing replaced the
leader.

## Fix

While placement work is pending, a leader that is cut from one of its copies hands over to a voter that reaches more of them. The
balancer leaves that shard alone until the work ends.

## Cost

Probes every few seconds in that situation.

## Test

`LastingFaultTest.drainEndsIfTheLeaderOfItsTargetIsCutFromOneVoter`.
