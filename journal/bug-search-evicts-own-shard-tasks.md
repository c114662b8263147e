# One search over many shards got 429 from an idle node

**Found by.** An independent tester (a model). Reading the other overload rules showed the last three cases.

**Symptom.** A node with 2 cores and 100 small indices got one request at a time, and refused 4 of 10 fuzzy searches over all indices.

**Cause.** A search has one task for each shard, and one sub-request for each index. The overload rules counted each as a search of its own.

**Fix.** Each sub-request carries the id of its client's read, which the scheduler sees as `SearchTask.getSearchKey`.

| Rule | Now |
|---|---|
| The demoted queue evicted beyond 32 tasks a core, or after 5 s behind a task of the same shape. | It must also hold over 8 searches, or another search of that shape. |
| The deferred queue refused tasks after 1 s with 32 queued, and those that had waited 10 s. | It judges only the first task of a search. A task is overdue only while another search waits. |
| The expensive queue took tasks for one search only if they arrived within 10 ms, and at most 512. | It accepts every task of a search that has one queued. |
| A node shed the sub-requests for the later indices behind the tasks of the earlier ones. | It accepts them while it has an open read of that search. |
| Nine long steps of one search evicted the oldest. | They must belong to more than one search. |

The demoted queue does not simply count searches: 64 searches of 100 tasks each could fill the memory budget, and so get simple searches refused.
The bounds on threads and on simple and deferred tasks still apply within one search ([the docs](../docs/internals/admission.md#overload)).

**Cost.** A sub-request is 8 bytes longer, and updates one more hash table twice. That was not measured. No stored format changes.

**Tests.** `ShapeMixTest.searchIsNotRefusedBecauseOfItsOwnDeferredTasks`, three cases of `ExpensiveQueueTest`, `OverrunMonitorTest.overrunningTasksOfOneSearchDoNotEvictEachOther`
and `FanOutTest.overloadedNodeAcceptsFurtherRequestsOfAReadThatItServes`. `ShapeMixTest.floodOfSearchesOverManyShardsIsRefusedWhileLightSearchesAreNot` checks that floods are still shed.
