# A partial cut of a leader stalled changes for as long as it lasted

**Found by.** The simulation of lasting faults.

**How it showed.** A controller that kept its majority but was cut from one shard never finished a mapping change,
which blocked the index, or a drain. A voter change never ended if the leader was cut from the joiner.

**Cause.** Only the loss of its own majority ended a leadership.

**Fix.** In both situations `LeaderHandover` asks each voter how many of the needed nodes it reaches, and transfers
the leadership to one that reaches more than the leader.

**Not chosen.** Relaying commands through any node: the controller would still take the shard for lost.

**Cost.** Probes every few seconds while a shard lacks a reachable majority, or a joiner is idle.

**Test.** `StalledOperationScenarioTest` and `LastingFaultTest`. The latter also showed that the planner keeps
choosing a joiner whose disk is full, or that is cut from most of the group, until that node is drained. That is still
so.
