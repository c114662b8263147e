# A move's target without its disk reserve stalled the source

**Found by** an independent tester (a model) reading the code, and reproduced in the simulation.

**How it showed.** The target's disks filled after the import. The source delayed its writes for 1 s after each retry. If its leader changed after the
fence, the partition stayed fenced.

**Cause.** The target refused `ApplyChanges` but answered `InspectImport`, which counted as progress. A new leader sent `ApplyChanges` before it
activated a partition that was already fenced.

**Fix.** An answer after a refused batch delays no write, and the move reports its `failure`. A fenced partition is completed with commands that need no reserve.

**Cost.** The last changes of a fenced partition may use the reserve.

**Test.** `FillingTargetScenarioTest`. It does not cover a fenced partition with several batches left, since one exceeds the simulated reserve.
