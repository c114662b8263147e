# The search scheduler

## Problem

If 2% of searches are scans, they occupy every worker. OpenSearch's simple p99 went from 14 ms to 1,527 ms that
way. Simple searches must stay within 50 ms and within twice their undisturbed p99, while scans still get most
of the free CPU.

All figures are from a 32-core virtual machine (Linux 7.3) that ran other heavy jobs on its other cores, so compare
rows within a table only.

## Slicing or kernel priority

A search is not only its worker: it crosses an HTTP thread, a transport thread for the barrier, a worker and the
HTTP thread again. Slicing protects the worker's queue, but the other hand-offs wait for the kernel. To see that
alone, a throwaway program sent 7,000 requests a second through four such hand-offs on 4 cores, with spin loops as
work (about 55% load), beside 8 endless scans. Two runs of 4 s:

| Scans run | p50, ms | p99, ms | Cores for scans |
|---|---|---|---|
| No scans | 0.66, 0.57 | 3.5, 2.8 | |
| On the workers, slices of 0.5 ms | 1.07, 1.01 | 5.7, 5.6 | 1.73, 1.64 |
| The same, `sched_yield` after each slice | 0.83, 0.88 | 4.4, 3.8 | 1.71, 1.61 |
| Own threads, nice 10 | 1.15, 5.65 | 6.5, **160** | 1.82, 1.89 |
| Nice 19 | 1.66, 0.86 | 10.1, 5.2 | 1.96, 1.62 |
| Nice 10, `sched_yield` after each slice | 2.06, 12.67 | 10.9, **102** | 1.98, 1.87 |
| Nice 10, `SCHED_BATCH` | 0.97, 1.25 | 6.1, 5.4 | 1.87, 1.64 |
| **`SCHED_IDLE`** | 0.44, 0.51 | 2.8, 3.0 | 1.58, 1.46 |

The first implementation used nice 10, on the guess that a tenth of the weight means a tenth of the disturbance.
It was no better than slicing and sometimes far worse. The likely cause is that the kernel places a waking thread
on an idle core, a niced scan makes its core non-idle, and the request threads then pile up on one core. A core that
runs only `SCHED_IDLE` threads counts as idle, and with that class the scans could not be seen in the latency at all.

### The idle class guarantees nothing

On a saturated core an idle-class thread gets 0.3%. It then holds a task, possibly a lock, and the JVM's next
safepoint. `PriorityGovernor` went through three versions:

1. Enter the idle class when a task has used 50 ms, and leave it when slices get under 3% of the time. With 160
   processes on a busy machine, scans starved until their 30 s deadline: a thread that is never scheduled reports no slice.
2. Enter only after nice-10 slices have had at least 25% of the time, which is more than their weight explains.
   Saturated cores then never see an idle-class thread, and one nice-10 thread supplies the guaranteed share.
3. Trigger on the total CPU time of the class instead of one task's. Scans whose clients disconnect never reached
   50 ms, and so stayed at nice 10. This change was not measured by itself.

Falling back to slicing on the workers was considered and dropped. With many processes on shared cores, one node's
fallback would starve its neighbours' idle threads and push them into the same fallback.

### The shipped modes, compared

The same program on the shipped scheduler, three runs in turn. "Shared" is 8 processes on the same 4 cores, each
with 4 workers, 8 scans and 500 requests a second; its p99 is the mean over the processes.

| Cores | Mode | p50, ms | p99, ms | Cores for scans |
|---|---|---|---|---|
| Dedicated | No scans | 0.65, 0.68, 0.57 | 3.2, 4.7, 2.8 | |
| Dedicated | Cooperative | 0.84, 0.94, 1.07 | 5.3, 5.1, 5.3 | 1.64, 1.73, 1.67 |
| Dedicated | Low-priority pool | 0.69, 0.54, 0.61 | 5.1, 3.9, 4.2 | 1.15, 1.50, 1.33 |
| Shared | No scans | 0.59, 0.56, 0.59 | 3.5, 2.9, 3.3 | |
| Shared | Cooperative | 12.3, 11.6, 11.9 | 34.8, 33.3, 34.7 | 2.53, 2.87, 2.96 |
| Shared | Low-priority pool | 0.57, 0.54, 0.55 | 5.1, 4.6, 4.6 | 2.72, 2.47, 2.60 |

On dedicated cores the two are close: the pool has the better latency, and slicing gives scans about a quarter
more CPU. On shared cores slicing fails, because one process's slices are normal-priority work to the others. The
pool is the default.

### The same comparison with real searches

**Dedicated cores.** One node on 4 cores with 20M listings, 1,740 searches a second, of which 2% are wildcards and
facet scans. Each figure is one phase of 25 s on the same machine; the modes ran on neighbouring commits.

| Mode | Simple p50, ms | Simple p99, ms | Scans answered a second |
|---|---|---|---|
| No scans | 1.3 to 2.3 | 8.1, 75, 123, 8.6, 13 | |
| Cooperative | 1.6, 2.1, 1.9 | 9.9, 77, 13 | 10, 11, 12 |
| Low-priority pool | 1.4, 1.5, 1.3 | 9.2, 24, 12 | 13, 12, 10 |

The pool has the lower median. The p99 does not separate the modes, because a phase with a flush can be ten times
worse in either ([below](#what-still-disturbs-simple-searches)). Slicing has one more weakness, seen on a machine whose index did not fit its
memory: the first phase of scans had a p99 of 187 and 352 ms, probably because a scan that waits for the disk holds a worker.

**Shared cores.** Nine nodes on 3 cores with 300,000 listings, and a quarter of the searches expensive so that they
ask for more than is free. Phases of 20 s, the modes in turn:

    bin/kavra bench small --nodes 9 --cores 0-2 --load-cores 3 --heap 256m --listings 300000 --bulk-size 10 \
        --variant main,expensive --expensive-percent 25 --rate 100 --seconds 20

| Mode | p99 at 100 a second, ms | Scans a second | p99 at 190 a second, ms | Scans a second |
|---|---|---|---|---|
| No scans | 41 to 61, and twice over 370 | | | |
| Cooperative | 223, 272 | 5, 5 | 1,712, 356 | 3, 5 |
| Low-priority pool | 85, 61, 95 | 8, 5, 4 | 130, 121, 128, 229 | 4, 4, 3, 3 |
| The pool with pacing | 77, 84 | 2, 2 | 121, 138, 192, 128 | 2, 1, 1, 2 |

This confirms the synthetic result: on shared cores slicing is three or more times worse, and answers no more scans.

### Tried and removed: pacing on a saturated machine

Low-priority threads of many processes queue behind each other, and one that waits for a core holds up its JVM's
safepoints. So a thread whose mean wait passed three slices paused between slices, for up to 25 ms. On nine nodes and 4 cores
that their JIT compilers kept saturated, simple p99 was 287, 155, 159, 33 and 63 ms with pacing, against 541, 461, 412, 121
and 420 without. It cost three quarters of the scans' throughput.

Then shared nodes got a larger young generation, and a scan was limited to a few nodes of a host
([scale-bottlenecks.md](scale-bottlenecks.md)). After that, pacing gained nothing (the last row above, with pauses of up to 10 ms) and
still halved the scans. It is commit 5082dbb.

## Searches that only look cheap

A fixed demotion threshold cannot suit both a 200,000-listing and a 20M-listing index. With 2% impostors and a
threshold of `k` times the mean, the simple class carries `0.02 k` of extra load, so `k` is 16: 32% more at worst,
and 0.02% of ordinary searches were demoted in the main job on 2M listings.

Those ordinary ones must not wait behind scans, which suggests least-attained-service order. But under a flood that
order advances all impostors equally and finishes none. So slices alternate between the shortest demoted task and the
oldest task, and overflow evicts the demoted task that has used most. An ordinary search that is as costly as the
impostors can be evicted with them; nothing distinguishes the two.

### Ordinary searches in a flood

On 20M listings that last sentence came true. In 25 s at 3,000 searches a second, 6 ordinary searches were evicted with
the impostors, and 4 more were refused by admission during a flood of scans. Impostors waited up to 26 s, close to their deadline.

- The 4 were estimated above the fixed limit of 1M documents, which is 5% of that index. The limit is now half of the index.
- For the 6, CPU time cannot help, but the search's template can. Demoted searches now form one flow for each *shape*, a
  hash of the body's keys, as in fair queueing: the largest flow loses its oldest task, and a task's CPU time is multiplied by its
  flow's size when the next slice is chosen. The hash is computed only at a demotion.
- A demoted search that has waited 5 s behind its own shape gets 429.

No ordinary search was evicted or refused admission in the floods that followed, and impostors are answered within 10 s. The three changes were not measured
apart. A flood that has the shape of the ordinary searches still evicts the costly ones among them.

### The threshold

The threshold is CPU time, since elapsed time would demote everything that ran during a collection.

## Overload

A bound on the queue's length is either too short for the burst after a collection or too long for 50 ms. So
`LoadShedder` tolerates any delay for a second, and then holds the queue at 20 ms, in the manner of CoDel. The delay
is estimated from the queue's length; the delay of the last dequeued task would lag by a whole queue and oscillate.
The check runs before the body is parsed.

Writes first had only a limit of 32 MB pending. At three times the peak rate that was never reached: requests waited
4 s and none got a 429. They now use the same rule on the latency of finished requests, so that an election refuses
nothing.

A node that other processes starved once shed load with ten requests in flight, since a few slow steps passed 20 ms. Shedding
now also needs 32 queued tasks.

When all three nodes were overloaded, about a fifth of the searches were passed to another node that was just as busy,
because its load report had expired and read as zero. Reports now last 250 ms, and a search leaves its node only if
the local delay is over 8 ms plus twice the other's.

## Cost of a hand-off

Profile of one node that served 50,000 tiny sub-requests a second:

| Cost | Share of CPU | Change |
|---|---|---|
| Waking and parking workers | 28% | Wake another worker only if those awake have over 0.4 ms of queued work each. Afterwards about 8%. |
| Reading the thread's CPU time twice for each task (a system call) | 7% | Measure one first slice in 16, and all later slices. Afterwards about 1%. |

In the main job on 2M listings, waking and parking are 1.7% of a node's CPU.

## Search workers below the write path

The first attempt showed no gain. Near peak load the write p99 reached 50 ms before the search p99 did, so the workers were reniced in a running
cluster (3 nodes on 6 cores, 5,500 searches and 11,000 updates a second, 12 s each, in turn):

| Workers | Search p99, ms | Write p99, ms |
|---|---|---|
| Normal | 34, 34, 87 | 53, 52, 63 |
| Nice 5 | 63, 40, 148 | 39, 41, 56 |
| `SCHED_BATCH` | 34, 43, 55 | 49, 57, 53 |
| Both | 50, 41, 67 | 47, 48, 48 |

That moves latency from writes to searches and gains nothing overall, so workers kept the normal priority.

With faster searches the same experiment came out differently. On 1M listings at 25,000 searches a second, in steps of
6 s in turn, at the same CPU:

| Workers | Write p99, ms |
|---|---|
| Normal | 92, 241, 52 |
| **Nice 5** | 40, 22, 36 |
| A longer kernel time slice | 64, 29, 41 |
| Nice 5 and the longer slice | 55, 28, 37 |
| Nice 5 and `SCHED_BATCH` | 40, 36 |

Workers now run at nice 5, background threads at 10 and expensive ones at 15, which keeps the ratios between them.

## What still disturbs simple searches

At 60% of the peak rate most windows of 5 s have a p99 of 6 to 15 ms, with or without scans, and a few have 100 to 200 ms.
Sampling each thread's CPU time and the queue twice a second showed three causes.

| Cause | Evidence | State |
|---|---|---|
| Swapping | Collector pauses of 150 and 190 ms, the second while 30 MB were swapped in | A fault of the test machine. They stopped when the JVM's memory was locked. |
| Recompilation | At a node's first flush or first wildcard, 200 searches queued while the workers had 1.9 cores and C2 had 1 to 1.7. Compiler threads stay at nice 0, so they now outrank the workers. | Open. Lowering their priority is untried, and would slow a cold node's warm-up. |
| The guaranteed share | 176 searches queued while the workers had 2.3 cores and the one nice-15 thread had a whole core. As with nice 10 above, the kernel leaves that thread alone on its core. | Fixed: a weighted thread now sleeps for nine slices when simple searches would queue for over 1 ms. |

That last fix, under 2% of phrases that look cheap, in phases of 30 s on one machine. The runs did not alternate.

| | Simple p99, ms | Worst window, ms | Ratio to the phase without them | Simple searches rejected |
|---|---|---|---|---|
| Before | 45, 14, 198 | 127, 36, 287 | 5.2, 1.9, 4.4 | 0, 0, 509 |
| After | 23, 18 | 35, 26 | 1.2, 2.0 | 0, 0 |

The load generator also fell behind in the worst run, so the host was probably contended.

## Three machines

The scenarios were first run on three virtual machines with three copies of 20M listings, and a fourth for the load generator.
Their network's round trip was 3 ms when idle and 5 to 9 ms under load, and one host took 30% of its node's CPU. The main job
alone then had a simple p99 of 52 ms and a write p99 of 101 ms at 1,500 searches a second, so no limit of 50 ms could be judged, and the
figures in docs/internals/scheduling.md come from one node on loopback. What those runs did show, before the fair queueing above:

| Load | Result |
|---|---|
| 3,000 searches a second, with scans / impostors / disconnects | Simple p99 73 / 120 / 54 ms. The first two asked for 4.5 and 2.8 times the free CPU, and got 66% and 69% of it. |
| 21,000 searches a second for 20 s | 8,800 a second answered, the rest 429. The next second's p99 was 47 ms, as before the overload. |
| 180,000 updates a second for 20 s | 162,000 a second accepted, the rest 429. After 1 s, p99 was 72 ms, against 50 to 113 before. |

No replica changed its term, no node restarted, and the index then matched the naive model.

## The tail of ordinary searches

On shards of 10M listings, 3 tasks were demoted for every 100 ordinary searches, and those were the p99. A higher fixed threshold
would let a flood take as much more. So a task past the threshold now spends an allowance of its shape, which the short tasks earn:
20% of their CPU time for each shape, and 100% for all. A flood exhausts only its own.

One node on 4 cores with 12M listings with short descriptions, a 3 GB heap and 2,500 searches a second demoted 6 and 8 of 242,000
tasks in two runs, of which 5 and 7 during the warm-up. The engine became faster at the same time, so this is not the rule's gain alone.

## Scans on many shards

Each coordinator has at least two permits, so 160 of them can queue a hundred scans on every node, and all would reach their deadline
half done. A node now refuses a scan that would wait over 4 s, by the measured time between completions. Refusing on the shard
was rejected earlier because it wastes the other shards' work, but behind a queue they have not started. This is tested on the queue alone.

## Arrays of expensive searches

Collection had taken 6 to 11% of the time under scans, and the plan was to pool their arrays. On the node above, with the write buffer in
pooled pages, scans made 29% of 310 MB of allocation a second, and a pause of 5 to 12 ms came every 5 s. Pooling had nothing left to gain and was not built.
One collection in 150 s failed to evacuate, during a merge, and was followed by pauses of 24 to 33 ms. `G1ReservePercent` is now 20; that was not measured by itself.

## The optimizing compiler

The remaining slow windows on that node coincided with recompilation, in which C2 had 1.3 to 1.6 cores and the workers 1.5. Simple p99 in ms, one run each:

| C2 threads | Main job, 35 s | Its worst 5 s | With 2% scans, 35 s | Its worst 5 s | Scans a second |
|---|---|---|---|---|---|
| Nice 0 | 50 | 82 | 18 | 31 | 24 |
| **Nice 10** | 17 | 29 | 14 | 22 | 24 |

The warm-up was no slower. A saturated node was not compared.

That comparison mattered. On 2 cores that traffic saturated from the start, a node at nice 10 still used 2,100 µs for a search after a minute, against 350 when warm.
The threads now have nice 5, like the workers. Less inlining came at the same time, and the two were not measured apart.

The idle class and nice 15 are [gone too](pauses.md#safepoints-on-a-shared-host).

## Three queues for simple searches

One round-robin queue had two faults. A task that outlasted its slice went to the tail, so near saturation over 1% of ordinary searches waited
twice. And every new task gets a slice before any policy can judge it: twelve `_msearch` requests queued 96 slow searches, another client waited behind
all of them, and the node then refused that client.

Continued tasks now have a queue of their own, with up to half of the time. A shape whose long first slices take a quarter of the workers' time is
deferred to a third queue, which is shed by itself.

The first version judged a slice by its elapsed time, since reading CPU time is a system call. On 2 cores near saturation the main job then had a p99
of 98 to 326 ms, probably because preempted ordinary slices counted as a flood. A long slice now only starts the measurement of the next eight.

Searches of under 2 ms each escape that rule. So the later searches of an `_msearch` run one at a time while the queue is over 4 ms.
