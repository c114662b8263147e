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
pool is the default. docs/scheduling.md has its figures on a real cluster; the two modes were not compared there
under equal conditions.

## Searches that only look cheap

A fixed demotion threshold cannot suit both a 200,000-listing and a 20M-listing index. With 2% impostors and a
threshold of `k` times the mean, the simple class carries `0.02 k` of extra load, so `k` is 16: 32% more at worst,
and 0.02% of ordinary searches were demoted in the main job on 2M listings.

Those ordinary ones must not wait behind scans, which suggests least-attained-service order. But under a flood that
order advances all impostors equally and finishes none. So slices alternate between the shortest demoted task and the
oldest task, and overflow evicts the demoted task that has used most. An ordinary search that is as costly as the
impostors can be evicted with them; nothing distinguishes the two.

The threshold is CPU time, since elapsed time would demote everything that ran during a collection.

## Overload

A bound on the queue's length is either too short for the burst after a collection or too long for 50 ms. So
`LoadShedder` tolerates any delay for a second, and then holds the queue at 20 ms, in the manner of CoDel. The delay
is estimated from the queue's length; the delay of the last dequeued task would lag by a whole queue and oscillate.
The check runs before the body is parsed.

Writes first had only a limit of 32 MB pending. At three times the peak rate that was never reached: requests waited
4 s and none got a 429. They now use the same rule on the latency of finished requests, so that an election refuses
nothing.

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

## Tried without gain: search workers below the write path

Near peak load the write p99 reached 50 ms before the search p99 did, so the workers were reniced in a running
cluster (3 nodes on 6 cores, 5,500 searches and 11,000 updates a second, 12 s each, in turn):

| Workers | Search p99, ms | Write p99, ms |
|---|---|---|
| Normal | 34, 34, 87 | 53, 52, 63 |
| Nice 5 | 63, 40, 148 | 39, 41, 56 |
| `SCHED_BATCH` | 34, 43, 55 | 49, 57, 53 |
| Both | 50, 41, 67 | 47, 48, 48 |

That moves latency from writes to searches and gains nothing overall, so workers keep the normal priority.
