# Moving partitions in batches

## Problem

Every partition had its own export, download, warm-up, cutover and map change. With 25 generations, doubling a cluster moves 3,175 partitions, and 28% had moved after 150 s.
The target merged thousands of small segments again, and every cutover invalidated the term counts of both shards.

## Decision

From feature version 6, the moves from one source to one target share their work, and each stays a move with its own epoch.
So the ownership rules, aborts and `kavra recover` are those of single moves, and a batch has no state that a new leader must restore.

| Step | Shared by |
|---|---|
| Export | One segment for each target, in the source's document order and with its forward index. A segment that belongs to one target is linked. |
| `Import` | One record for all moves of the export, which takes effect for all or none. If one move aborts before it, the export is repeated for the others. |
| Changes, `Fence`, `Activate`, `Drop` | `StepBatcher` combines the steps of one kind into entries of up to 2 MiB. `CutoverGroup` delays each step until the others are ready. |
| Map | One change starts up to 4,096 moves, and one ends them. |
| Searches | The epochs of a batch are consecutive, so one sub-request asks for all its fenced partitions. |

An export that fails, or does not fit its target, is repeated at half the size.
`BatchedMoveScenarioTest` crashes both leaders and the controller at every step, and aborts single members.

## What went wrong

A shard reports each fenced partition in each reply. As Smile documents, 3,175 reports saturated the transport thread of a one-core node. It lost its elections, so it never logged `Drop`, and the reports never ended.
Reports are now binary. Their cost is still linear in the fenced partitions.

Merges waited 30 s after every drop or import, for further moves. After a batch they wait 6 s.

## Results

Three nodes grew to six and were drained again, as processes of one core each on an idle AMD EPYC machine (59968d58). They held 600,000 short listings, and took 600 searches and 1,000 updates a second.
The ranges are of three runs. Times include the nodes' start and the merges. Written bytes exclude those of the same traffic on three nodes.

| | Seconds | Written ÷ moved bytes | Failed searches | Worst search p99 of 5 s |
|---|---|---|---|---|
| Doubling, 1 generation | 36 to 40 | 3.0 to 3.4 | Up to 0.7% | 1.0 to 1.3 s |
| Doubling, 25 generations | 41 to 45 | 3.2 to 3.4 | 2.5 to 3.7% | 1.1 to 1.6 s |
| Halving, 1 generation | 39 to 41 | 3.2 to 3.3 | Under 0.05% | 56 to 152 ms |
| Halving, 25 generations | 45 to 53 | 3.5 to 3.9 | 0.8 to 5.8% | 2 s, the timeout |

So growth ends quickly, but searches still notice it. [A cutover under traffic](cutover-under-traffic.md) has the causes and later results.

## Generations

Each publish copied the totals of all partitions, and each retired partition visited all others: with 200 generations (51,200 partitions), an expiry stopped writes for over 100 s.
`PartitionMap` shares unchanged generations between versions, and the engine drops partitions in one pass.
In one run on a busy machine, searches and writes cost 0.9 to 1.1 times as much CPU with 200 generations as with one, and the slowest create during the retirement of 50 took 70 ms.

## Limit

A batch fences all its partitions at once, until its last changes are applied.
