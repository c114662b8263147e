# A new controller briefly reports a blocked move without its failure

**Found by** `FullSourceScenarioTest.moveReportsItsCauseThroughChangesOfLeader`, run with other seeds than its own.

**How it showed.** No voter of a move's source had the space for an export. With seeds 3 and 4, one of 120 status requests, a second apart,
had a null `failure` and green health. Each followed a change of controller. The test is right.

**Cause.** `MoveCoordinator` keeps the failure only in memory. A new controller reports none until the source's leader has answered with one.
A controller whose disk is almost full hands over, so such changes are frequent here.

**State.** Open, and no fix was tried. A fix must store the failure in the cluster map: asking the source is not enough, because its new leader
has no failure until it has tried an export. A change of the simulation's schedule can make the first test fail with its own seed too.

**Test.** `FullSourceScenarioTest.moveReportsItsCauseAfterAChangeOfController` is expected to fail.
