# A group with a substitute was always in a voter change

Found by the simulation of lasting faults, with seed 9509.

## Symptom

A planned node was cut from most voters of its group. Another node took its copy, but the map showed a voter change for as long as
the cut lasted.

## Cause

The next attempt began as soon as one was abandoned, often before the node had deleted its failed copy.

## Fix

A group that has enough voters on active nodes waits ten poll intervals before it tries that node again. The attempts still
repeat, so that the planned layout returns with the link.

## Cost

That layout returns up to 10 s later.

## Test

`LastingFaultTest.voterChangeEndsWithASubstituteForANodeThatIsCutFromTheGroup`.
