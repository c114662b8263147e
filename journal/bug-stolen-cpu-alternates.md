# A node whose host stole its CPU alternated between slow and ready

Found in the project's own records.

## Symptom

The node left service, returned after 5 to 40 s, and was slow for its clients until it left again.

## Cause

A host steals a share of the time that a guest asks for. Without traffic the node asked for little, so its loss, as a share of its cores, fell below the limit.
`CpuContention` also reported 0 below a tenth of the cores.

## Fix

`CpuContention` reports steal time at any size. While a node is out, `SlowNodeDetector` divides its loss by the time that it has asked for.

At first it compared that share with its peers' loss as a share of their cores, which is far lower on a quiet node. So when all nodes lacked CPU equally, 4 s of slow syncs kept one out for 5 minutes.
From feature version 6 the peers report the same share. At any version, the estimate applies only to a node that left because of its CPU.

## Cost

The waits of a nearly idle process can overstate that share, so the estimate keeps a node out for at most 5 minutes. Under lasting steal it then takes traffic for about 3 s.
Steal time cannot be injected on one machine, so the fix was tested only in simulation and on generated `/proc` files.

## Test

`SlowNodeScenarioTest.nodeStaysOutOfServiceWhileItsHostStealsMostOfItsCpu` and `nodeThatLosesMostOfItsIdleCpuTimeReturnsAfterFiveMinutes`, `nodeReturnsAfterItsFaultIfAllNodesLackCpuEqually` and `idleCpuWaitsDoNotProlongAnExclusionForTheDisk`; `CpuContentionTest.stealTimeOfANearlyIdleProcessIsLost`.
