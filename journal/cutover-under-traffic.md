# A cutover under traffic

## Problem

[Batched moves](batched-moves.md) ended quickly, but up to 5.8% of the searches failed, the p99 reached 2 s around a cutover, and a fence lasted up to 2.3 s.
Profiles of three one-core nodes that became six, with 1 and 25 generations, showed these causes. The machine was busy, so the shares are of CPU samples.

| Cause | Evidence, with 25 generations | Change |
|---|---|---|
| While a move hid partitions, each search visited all of them: for every leaf, for the field totals and for the live counts | Over a quarter of the search and transport threads of a serving target | The reads of one partition table share a `PartitionFilter`, which remembers how it divides each set. Totals are summed from the partitions that changed. |
| A filtered count tested each document | A third of the source's search time | The general executor uses the bitmap that `ColumnFiller` has built. |
| The write throttle asked each move before each log entry | A third of the source leader's writer and control threads | It asks only the moves that are catching up. |
| Steps, their results and the controller's polls were Smile, and a map change had two records for each move | Fences of 544 and 739 ms, and up to 830 ms more until the map | `MoveStepCodec`, `MapChange.CompleteMoves`, and drivers that continue in one task |
| `PartitionId` had the default hash of a record, which collides across generations | Half of applying `Drop` | Its own hash |
| A search took three rounds during a fence, on the cores that the cutover needed | Eight sub-requests in the slow log | A read waits up to 250 ms for `Drop` (`FenceWait`). |
| The warm-up sent single queries without counts, and the catch-up began after it | The target's frames, live counts and apply path were cold at the cutover | It sends frames with counts, and changes stream beside it. |
| A merge could start 6 s after an import, during the warm-up | By reading the code | Merges wait for the cutover, for up to 3 minutes. |
| The balancer dealt slots to targets in turn | By reading the code | `MovePairing` leaves fewer pairs than there are shards. |
| A coordinator that had searched one shard loaded the code of a fan-out at the cutover | About 250 ms of class loading and lambda linking, and a p99 of 590 ms at only 200 searches a second | `FanOutRehearsal` repeats one search in six as two reads of the source. |

Only the last change was measured by itself, in one run each: the worst p99 of a doubling fell from 671 to 479 ms with 1 generation, and from 1,167 to 624 ms with 25. Halvings, which it does not affect, differed by up to 25% in the same runs.

## Results

Each row is one run of 4b2b6c8c on a 32-core AMD EPYC virtual machine, with two other clusters on its other cores. The first four repeat the experiment of [batched moves](batched-moves.md#results).

| | Seconds | Fence | Written ÷ moved bytes | Failed searches | Worst search p99 of 5 s |
|---|---|---|---|---|---|
| Doubling, 1 generation | 48 | 85 ms | 2.9 | Under 0.05% | 479 ms |
| Doubling, 25 generations | 52 | 492 ms | 3.2 | 1.5% | 624 ms |
| Halving, 1 generation | 40 | 49 ms | 1.4 | Under 0.05% | 139 ms |
| Halving, 25 generations | 41 | 177 ms | 1.5 | 1.0% | 944 ms |
| Doubling of three two-core nodes under the main job: 2M listings, 3,000 searches a second | 73 | 59 ms | Not measured | 0.4% | 195 ms |
| One of two partitions of a 36M shard with one copy, on seven-core nodes, under the same traffic | 207 | 67 ms | 3.7 | Not measured | Not measured |

Every failed search was a 429, and no write failed. Two earlier commits of the same day reached 2.3% and 1.3 s in a halving with 25 generations. The ratios of a halving leave out the merge that now waits.

The large partition had 9.3 GB, and its shard took 6,000 writes a second. The export took 49 s, the copy 52 s, catch-up and warm-up 17 s, and the merges after the cutover 81 s.
They wrote 9, 10, 0.2 and 14 GiB. The run reached its time limit before the benchmark reported latencies, errors and its check of the answers.

So searches still notice a cutover on small nodes. In the profiles, the remaining time goes to deoptimization on coordinators whose index goes from one shard to two, and to the target's cold write path.
A fence also still grows with the partitions of its batch, 3,175 with 25 generations.

## What failed

- **A replay on the source,** to compile its filtered path, raised the source's p99 to 140 ms while it ran. Since reads wait for a short fence, that path is rare, and the replay was removed (00dc4776 has it).
  The commit that removed it also blames it for a spike of 434 ms. That was a wrong guess: the benchmark's windows began 13 s later than assumed, and the spike was the cutover.
- **Waiting for the fence only on a busy node** needed two thresholds, and the first fenced reads came before the queue showed anything.

## No logged split

A `Split` record would let each replica link its files into a child group, which then moves by voter changes. With three copies, and M bytes to move for each:

| Design | Written for a doubling | ÷ moved bytes | For a fourfold growth |
|---|---|---|---|
| Batched moves: one export, three downloads, three compactions of the source | M + 3M + 3M | 2.3 | 1.7 |
| Split, compact both halves, copy the child | 6M + 3M | 3.0 | 2.3 |
| Split, copy the child with its dead half, compact both | 6M + 6M | 4.0 | 5.3 |
| The limit of any design that frees the source's disk | 3M + 3M | 2.0 | 1.3 |

These are computed. A split writes more than a move, so it was not built. Only an export that is streamed, or source files that are ordered by slot and so can be linked, would bring a doubling to twice the moved bytes.

A halving merged each import with the target's own segment, which wrote twice the moved bytes again. That merge now waits until searches have repaid it.

## Zones

A move could end on a target with fewer zones than its source, if the source was repaired meanwhile. The controller now aborts such a move. That alone lost the race in seed 14 of `TightClusterTest`, so a source also fences nothing for 3 s after a change of its voters.
In another course of that seed, the checker counted the zone of a voter that was cut from the controller and declared lost. It now excuses such a voter.
