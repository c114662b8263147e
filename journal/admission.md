# One model for admission

## Problem

Release 0.3.0 had a detector for each failure seen so far: one shape's flood, several shapes' flood, surging shapes, a cold process, allowances for demotion.
New cases kept appearing. A sale's 1 ms searches were deferred for being frequent. A re-import failed a quarter of all searches. Near saturation, a large
node's p99 was 333 ms against a queue target of 20.

## Searches

Priority by used CPU time alone cannot isolate a flood: at 20 times the capacity in 2 ms searches, a first slice of 0.1 ms each takes all of it. So the cost has to be
predicted, and the measured mean of a shape does that. We did not build the variant without prediction.

`PolicyComparison` runs the real queues in simulated time, with one seed. Commit 9593f5274 has every candidate behind a system property. A cell is
p99 of the answered searches in ms / % refused / % answered within 50 ms. The large shard has 24 workers and a pause of 15 ms each second; the other rows have 2 workers.

| Traffic | 0.3.0 | **Chosen** | Oldest first | Cheapest first | Weight 4 | Always weighted | No newest-first |
|---|---|---|---|---|---|---|---|
| Large shard at load 0.9 | 14 / 0 / 100 | 16 / 0 / 100 | 16 / 0 / 100 | 16 / 0 / 100 | 16 / 0 / 100 | 14 / 0 / 100 | 16 / 0 / 100 |
| Large shard at load 0.97 | 55 / 0 / 99 | 26 / 0 / 100 | 29 / 0 / 100 | 18 / 0 / 100 | 20 / 0 / 100 | 35 / 0 / 100 | 26 / 0 / 100 |
| Large shard at load 1.2 | 211 / 2 / 95 | 32 / 3 / 97 | 37 / 17 / 82 | 22 / 2 / 98 | 43 / 3 / 96 | 32 / 3 / 96 | 32 / 3 / 97 |
| Large shard at load 3.0 | 308 / 57 / 36 | 31 / 25 / 74 | 175 / 64 / 32 | 20 / 22 / 77 | 80 / 33 / 66 | 30 / 25 / 74 | 30 / 25 / 74 |
| Light at load 3.0 | 22 / 67 / 33 | 22 / 67 / 33 | 22 / 67 / 33 | 22 / 67 / 33 | 22 / 67 / 33 | 22 / 67 / 33 | 22 / 67 / 33 |
| Light at load 10.0 | 22 / 90 / 10 | 22 / 90 / 10 | 22 / 90 / 10 | 22 / 90 / 10 | 22 / 90 / 10 | 22 / 90 / 10 | 22 / 90 / 10 |
| Light beside a flood of 1.0 ms | 36 / 0 / 99 | 2 / 0 / 100 | 636 / 48 / 49 | 2 / 0 / 100 | 2 / 0 / 100 | 2 / 0 / 100 | 2 / 0 / 100 |
| Light beside a flood of 3.0 ms | 47 / 0 / 99 | 3 / 0 / 100 | 708 / 86 / 8 | 2 / 0 / 100 | 4 / 0 / 100 | 3 / 0 / 100 | 3 / 0 / 100 |
| Light beside a flood of 30.0 ms | 28 / 0 / 100 | 3 / 0 / 100 | 679 / 95 / 0 | 2 / 0 / 100 | 4 / 0 / 100 | 3 / 0 / 100 | 3 / 0 / 100 |
| The 1 ms searches of a sale | 44 / 0 / 100 | 29 / 0 / 100 | 237 / 1 / 84 | 24 / 0 / 100 | 42 / 0 / 100 | 13 / 0 / 100 | 29 / 0 / 100 |
| Light, twice as slow while compiling | 1,194 / 0 / 41 | 4,146 / 0 / 79 | 1,194 / 0 / 41 | 5,189 / 0 / 82 | 3,070 / 0 / 76 | 4,146 / 0 / 79 | 1,194 / 0 / 41 |

- **Oldest first** has the levels and their shedding, but no priority. Floods then refuse light searches.
- **Cheapest first** wins nearly every row, but gives costlier levels nothing during an overload. A tenth of the time for the oldest tasks costs about 10 ms; a fifth (**weight 4**) misses 50 ms.
- **Always weighted** omits the plain order below 20 ms. It is better in the sale, and worse near saturation, where the costly levels absorb the whole backlog. A search over many shards waits for those.
- **Newest first** on a late backlog doubles the answers in time while code is slow, and triples the p99. With a bounded pool of connections the gain disappears, since the late requests hold them all.

The simulation does not reproduce the sale's failure under 0.3.0. It does reproduce the long tail above saturation.

### What failed

| Attempt | Result | Change |
|---|---|---|
| Estimating a level's delay as its work divided by all workers, as 0.3.0 did | p99 of 157 and 229 ms at loads 1.2 and 3, with weight 4: a level gets only a share of the workers | Its length times the measured interval between its starts: 43 and 80 ms |
| No shedding while the JIT compiler is busy | On contended cores that lasted minutes, with a median of 3 s | At most 10 s |
| Only the compiler tells that a process is cold | A new process refused searches in its first seconds, probably because compilation time counts only when it ends | The first 8,192 tasks count too |
| A level's refusal used the node's `OVERLOADED` reply | The coordinator then spared the whole node: 5 to 17% of keyword searches got 429 beside a flood of facets | That reply has a queue delay of 0, which is valid for 0.3.0 too |

We first blamed the last failure on costs measured in a cold process, and made the mean of a rare shape follow its latest samples. That changed nothing there, and stayed.

Queues for each worker are gone. A shard's id now selects only the worker to wake.

### Floods that evade their shape

One node of 3 cores served 100 facet searches of 2 ms a second, beside 300 clients with facets of 20 to 100 ms. Each cell is the refused share of the
former in one run of 12 s, on contended cores.

| The flood | 0.3.0 | First version | Change | After |
|---|---|---|---|---|
| Has one shape | 26% | 0 | | 0 |
| Generates its aggregation names, and so is never measured | 82% | 91% | A series of new shapes counts at its mean cost | 11% |
| Differs only in the aggregated field | 82% | 91% | The value of `field` is part of the shape | 4% |

The remaining refusals probably precede the flood's first samples. A flood that differs only in another value still shares the queue.

### The three known issues

Searches that cannot all finish are now evicted by the expensive queue's backlog against their deadline. The simulation had counted a demoted task as finished, and now runs it.
Uncompiled light searches stay in a cheaper level than an equally uncompiled flood. A cold process may queue 32,768 tasks for 10 s, but a coordinator still refuses its 16,385th read,
which the simulation leaves out. Only a warm-up makes those searches fast.

## Batch writes

Kernel priorities cannot help: the writer must outrank searches, because they wait for it. CPU charges cannot either, since the cost arises on other nodes. So the coordinator paces chunks by two
signals that it has without a new message: its own searches' waits, and the chunks' latency, which includes the queues of the leader and a majority. The leader does not reorder batches, as paced chunks leave it little to reorder.

Client helpers retry 429 a few times or never, so pacing must finish each request within their timeouts. With chunks of a fixed 20 ms and a round trip of 200 ms, most of a
request was still unsent at that deadline; a chunk now covers at least a round trip.

## Real processes

Three clusters ran side by side on one 32-core virtual machine, in two rounds with the builds swapped. [The docs](performance-runs.md#batch-writes-and-overload) have the command. The peak of 11,000 is from
earlier runs of 0.3.0. "Before" has the rules of 0.3.0. All changes were measured together; the first three rows are mostly the pacer's, and the sale has no batch write.

| Phase | Failed searches, %: before | After | Failed writes, %: before | Worst search p99, ms: before | After | Batch items a second: before | After |
|---|---|---|---|---|---|---|---|
| Re-import | 29, 23, 32 | 0 | 0, 25, 29 | 3,064, 485, 537 | 125, 22, 48 | 41,163, 38,965, 43,835 | 1,113, 1,401, 1,023 |
| Repricing | 18, 17, 24 | 0 | 48, 38, 24 | 485, 668, 206 | 16, 21, 21 | 144,561, 131,862, 156,356 | 7,641, 20,693, 7,664 |
| Write flood | 5, 8, 17 | 0 | 32, 28, 17 | 418, 594, 160 | 29, 195, 34 | 109,125, 114,734, 159,738 | 25,728, 20,115, 15,771 |
| Sale, first burst | 29, 36, 32 | 0, 0.01, 0.48 | 0 | 1,327, 352, 242 | 369, 586, 1,679 | | |
| Sale, second burst | 31, 32, 23 | 0 | 2.7, 0.9, 0 | 297, 631, 210 | 346, 57, 317 | | |
| Indexing lag | 0, 0 | 0.06 | 1.1, 0 | 57, 34 | 76 | | |

No ordinary write failed afterwards. Three runs lack the last row, because our time limit ended them. Its write p99 was 62 and 73 ms before, and 140 after.

| One node at this multiple of 5,000 a second | Answered / 5,000: before | After | p99, ms: before | After |
|---|---|---|---|---|
| 1.5 | 1.42, 1.40 | 1.27, 1.24 | 71, 63 | 36, 68 |
| 3 | 1.26, 1.17 | 1.41, 1.36 | 43, 82 | 43, 37 |
| 10 | 0.37, 0.43 | 0.28, 0.42 | 438, 680 | 387, 264 |

Admitting and running 46,000 empty tasks a second on 4 workers took 3.8, 4.0 and 4.0 µs of CPU each before, and 3.8, 4.2 and 3.9 after, on shared cores.
That leaves out the hash of the body, which every sub-request now needs.

## A flood of sloppy phrases

Three nodes of 2 cores served simple searches beside phrases of 20 terms over 800 texts of 2,000 tokens. We suspected the I/O threads, but the profile showed little there.

| Cause | Evidence | Change |
|---|---|---|
| A phrase's step was bounded by documents | 156 steps of one node lost their workers in 7 s | A step ends after 16,384 positions |
| The write buffer's positions were decoded into an array that grew by an eighth | A quarter of the workers' samples; 0.8 s of collections in 7 s | Decoding in place; about 0.1 s. Sizing the array once did as well. |
| A suspended step ran until the monitor's next check, so 96 could ask for several cores | The code | It runs for 0.1 ms between sleeps |
| An idle worker was not woken for a few tasks behind a long step, and the monitor could sleep for 100 ms | The code | Both are woken |

The changes were measured together, in alternating runs of 7 s. The clients shared one core.

| Simple p99, ms | Before | After |
|---|---|---|
| 150 clients with a cheap phrase, whose code is not compiled yet | 232, 135, 347 | 76, 92, 35 |
| 20 clients with the costly phrase | 75, 158, 69 | 15, 20, 43 |
| 150 such clients | 443, 413, 618 | 71, 64, 58 |
| Its p50 | 64, 60, 108 | 6, 5, 6 |

## Congestion and outliers

A wait of 20 ms had switched to cheapest-first, so every pause reordered ordinary traffic, and a burst of costly tasks was noticed late. The signal is now the work
in the costly levels. In `PolicyComparison` the sale's p99 fell from 28 to 15 ms, and the large shard's at load 1.2 from 36 to 29. Counting each level at its lower bound still reordered 7 tasks after a pause in one of 16 seeds;
counting the excess over the first level reorders none. We first took 10% of refusals in that comparison for a regression, but its light traffic had come to use the shape number of unique shapes.

A flood with the shape of cheap searches now moves to a queue of outliers. Two attempts still refused 5,068 and 4,515 cheap searches in simulation. The flood's full costs raised the shape's mean, so
samples are now capped at four times that mean. And every outlier was sampled, but only one in 16 of the other tasks.

## Searches that only look expensive

Near saturation the storefront's p99 was 2 s, which is the longest wait for an expensive search's permit. The expensive queue held tasks although none was demoted, so the estimate had put them there, probably
completions of a short prefix. Its threads sleep while simple searches queue, which left cores idle. A shape's measured mean now overrides the estimate.
One pair of simultaneous runs, with all changes above, three nodes of 2 cores and 1M listings:

| Offered a second | p99, ms: before | After | Busy cores: before | After |
|---|---|---|---|---|
| 1,400 | 30 | 29 | 3.4 | 3.2 |
| 1,800 | 2,015 | 38 | 5.3 | 4.3 |
| 2,200 | 1,802 | 479 | 5.3 | 5.6 |
| 2,600 | 2,048 | 465 | 5.4 | 5.9 |

## Faster pacing, and a second event loop

In a trace of a re-import, every decrease of the rate came from the searches' waits, and none from the chunks' latency. With a warm-up of 90 s in place of 45, the unchanged rule imported 5,323 listings a second.
The earlier 1,200 probably came from nodes that were still compiling. One run each:

| Items a second / worst search p99, ms | Re-import | Repricing | Write flood |
|---|---|---|---|
| **Waits of 8 ms; 5% more in each interval** | 5,323 / 18 | 9,929 / 16 | 41,838 / 31 |
| Waits of 17 ms in two intervals in a row; 10% more | 15,342 / 39 | 88,039 / 110 | 81,486 / 237 |

At ten times its peak, one node's event loop took half of its 2 cores, 61% of that in system calls. Writes took a fifth, and searches 18%. A second loop lowered the p99 from 342 to 131 ms,
but also the answered share of the peak, from 0.48 to 0.44, and from 1.05 to 0.92 at three times. We kept one.

## The same policy on a busy machine

All runs are of c52e36c2, with three nodes of 2 cores, 1M listings and 2 cores for the generator. The peak was assumed: in one run of 15 s each, 9,000 searches a second held and 11,000 did not.
The phases of a column ran on one cluster, directly after the ramp, so they include its compilation and merges. The third run met the most contention.
A cell is the search p99 in ms of the whole phase.

| Phase | At 6,600 a second | At 6,000 | At 6,000 |
|---|---|---|---|
| Ramp after a load | 4,293 | 4,391; 34% failed | 4,850; 77% failed |
| Re-import | 85 | 110 | 2,277 |
| Repricing | 36 | 35 | 124 |
| Write flood | 29 | 27 | 274 |
| Sale, two bursts | 154; 1,278 | 144; 53 | 3,359; 1,729 |
| Indexing lag | 268 | | |

In one run each at 6,000, an empty disk failed 1.9% of the searches, a rolling restart 4.7%, a crash of the cluster 12.7% and a slow disk 0.8%.
One node with an assumed peak of 4,500 answered 0.89, 0.50 and 0.35 of it at 1.5, 3 and 10 times, with a p99 of 72, 131 and 8,454 ms.
A generator on 2 cores cannot overload three nodes: it fell up to 20 s behind.

Beside 150 clients with sloppy phrases, 300 simple searches a second had a p99 of 48, 15, 17 and 17 ms in four runs of 7 s. That is no gain: the nodes had
served the main job for minutes, and the texts were new ones of two words. The first second of the first run had 86 ms.

### Suspected causes

None of the candidates was measured on processes then. [Refusing in time](#refusing-in-time) has what became of them.

| Cause | Evidence | Candidate |
|---|---|---|
| The share of maintenance is for each thread, and urgent tasks do not sleep | It took 0.6 to 1.6 of 6 cores while searches were refused | 5% of the cores for all threads together |
| `ColdCodeDetector` reads the compiler's elapsed time, which includes its wait for a core. A saturated node may thus keep the tolerance of 10 s. | The code. One burst had a median of 334 ms while C2 used under 0.2 cores a node. | The compiler threads' CPU time |
| A pool of 1,024 connections bounds a node's queue near the surge delay of 70 ms, and the rest waits in the client | `not_sent` errors beside few 429s | A surge delay of 40 ms |
| A costly level sheds only from 32 tasks, so its searches wait for 250 ms | Simulated, below | Shedding from 2 tasks during an overload |

The simulated sale has shapes of 0.25, 0.9, 1.8 and 3.5 ms with 50, 20, 20 and 10% of the work, on 2 workers that get half of their CPU. One seed; p99 in ms / % refused:

| Policy | Sale at load 1.2 | At load 2 | Large shard at load 0.97 | At load 1.2 |
|---|---|---|---|---|
| **Current** | 257 / 3.4 | 257 / 20.6 | 21 / 0 | 33 / 2.6 |
| The last two candidates, and an overload ends below 5% of refusals | 110 / 3.6 | 220 / 21.0 | 17 / 0.1 | 24 / 2.5 |
| Also, a level sheds while any cheaper one does | 95 / 4.3 | 209 / 22.1 | 17 / 0.2 | 27 / 4.4 |

Both still miss 50 ms, and refuse searches below saturation. The second also refused 1,083 of the cheapest searches in 10 s at load 2, where those alone need all of the CPU.

### Why `WriteShedder` stays

It is the weight of the class of ordinary writes. Every other class can be delayed where it runs, but a committed entry must be applied before any search.
So the share of writes can only be enforced at admission, and their queue's delay shows nothing, because they outrank the searches that they starve.

## Refusing in time

[The bug](bug-overload-shed-too-late.md) lists the causes and fixes. One node of 2 cores had 1M listings and a generator on 4 to 6 cores. Those cores were otherwise idle, but the rest of the machine was busy,
and the CPU time of a search varied from 365 to 530 µs between runs. The unchanged node sustained 4,000 searches a second for 8 s, and missed 4,500 with a p99 of 53 ms.
A cell is answered / peak and the p99 in ms, of one run unless it has three.

| Version | Assumed peak | 1.2 times | 3 times | 10 times |
|---|---|---|---|---|
| Unchanged, in a warm process after 5 s at 60% | 4,500 | 1.20; 81 | 0.99; 81 | 0.38; 319 |
| Shedding of standing queues, in a process of a minute's age | 4,500 | 0.87; 180 | 0.75; 82 | 0.41; 135 |
| Also two event loops | 4,500 | 1.10; 138 | 0.78; 80 | 0.68; 208 |
| Also one wait for a search that counts its terms | 4,000 | 1.19; 56 | 1.10; 49 | 0.43; 73 |
| Also admission that includes the searches being counted | 4,000 | | | 0.81; 60 and 0.51; 75 |
| **Final** | 4,000 | 1.05, 1.09, 1.08; 53, 56, 85 | 1.12, 1.10, 1.00; 53, 56, 59 | 0.51, 0.70, 0.49; 180, 139, 311 |

So the unchanged node met the limits up to 3 times when its compiler was idle. Offered 45,000 a second after a quiet minute, it refused almost nothing and had a median of 3 s.

Three such nodes, with a peak of 8,000, answered 1.20, 1.14 and 1.19 of it at 1.2 times, and 1.44, 1.44 and 1.47 at 3 times. Their p99 was 74, 129 and 86 ms, and 194, 117 and 119 ms, and 57 to 79 ms in the median second.
Those include the lag of a generator on 2 cores, whose p99 was 14 to 170 ms, so they neither show nor refute the limit.

| Suspected cause | Outcome |
|---|---|
| The share of maintenance | It takes 0.1 to 0.2 of 2 cores in an overload, and 1.9 of 6 after an indexing lag. At nice 19, one run missed 50 ms in one window of the catching up in place of four, but still had 79 ms. Not merged: such a thread [delays safepoints](pauses.md). |
| The compiler's elapsed time | Its CPU time would not tell either: C2 used 0.15 to 0.25 cores in overloads. The CPU time of the searches decides now. |
| The pool of connections | Real at 10 times. Searches then wait in the client, whenever the node refuses more slowly than they arrive. |
| A costly level sheds only from 32 tasks | Confirmed in simulation: a p99 of 152 ms at load 1.05. The main job has nearly all tasks in the first level. |

### What failed

| Attempt | Result | Change |
|---|---|---|
| A counting round that skips the queue, alone | 2,500 searches a second were counted and then refused, beside 1,700 answers | The early check includes them |
| A pause of 5 ms before each poll, and a target of 20 ms for the event loop | p99 of 1.1 s at 10 times: 1,024 connections could not get 38,000 refusals a second | The 5 ms include the iteration; the target stays 10 ms |
| Shedding until a second passes without a refusal | Ordinary bursts prolonged it, and recovery took 3 s or more | 250 ms |
| That alone | A simulated costly level grew back to 207 ms | After an overload, the wait of its oldest task counts |

### What is still missed

- **Ten times the peak.** The event loops take half of both cores. Of all samples, 37% are in their system calls, half of that in the loopback's delivery to the generator, and 20% in their Java code. The workers keep 30%.
- **Large requests.** Beside 20 clients with 60,000 ids in each search, 300 simple searches a second had a p99 of 71, 69 and 70 ms. Under 1% of the tasks queued for 17 ms, but 15 collections in 7 s took 49 to 71 ms each,
  probably to copy the parsed ids. Beside 150 clients with sloppy phrases the p99 was 24, 17 and 15 ms.
- **Indexing lag.** The worst 5 s had 67 and 61 ms on one node, and 76 ms on three, where all misses of searches followed the resumption. Flushes then take the idle cores, and the longest pause of a later run was 30 ms.
  The first run also refused 469 searches in its first second. Runs whose generator had not warmed up did that, and the others did not.
- **A flood with the shape of light searches.** A task shows that it is costly only after it has run for longer than a light one, 0.3 ms in the test. Its 6,667 costly searches a second would need both workers for that alone, so no order of tasks can pass it.

Beside 2% scans, three nodes had a simple p99 of 44, 39 and 38 ms. A scan of 1M listings takes only about 5 ms, so scans of a large shard remain unmeasured.

## Refusing before the work

[The bug](bug-searches-refused-after-counting.md) has the causes. Three nodes of 2 cores held 1M listings. A throwaway build switched between the variants every 8 s, since the host's other 22 cores ran builds and tests.
The answered rate followed the host and the merges, from 4,400 to 9,600 a second, and shows no difference between the variants. Late refusals are sub-requests that no worker completed.

| Variant | p99 at 7,000 a second, ms | At 9,000 | At 12,000 | Late refusals a second | Searches that ran twice, at 7,000 |
|---|---|---|---|---|---|
| Unchanged | 49 | 99, 86 | 84, 78 | 440 to 2,470 | 4 to 5% |
| No cached counts after a change of text | 24; 97 while still compiling | 119, 99, 86 | 83, 86 | 180 to 2,380 | 0 |
| **Also, the first check counts the reads at their barriers** | | 75, 81 | 61, 73 | 60 to 80; up to 520 while switching | |
| Instead, the later checks tolerate 35 ms | | 101, 118 | 75, 74 | 25 to 120 | |

The last variant lengthens the queue of every search. The first check sees only the cheapest level, so a costlier shape is still refused after its counting round: its cost class needs the counts.

### Three runs of one build

One node of 2 cores had 1M listings, with descriptions at 10%, and a generator on 3 cores. A second such node ran the floods and the indexing lag at the same time, and the host was busy as above.
The peak of 4,000 is that of the earlier runs. In the minute after the load this node answered only 3,100 to 3,900 a second, and later up to 6,100. [The manual](../docs/reference/performance.md#overload) has the figures and the command.

A flood is a closed loop of clients for 7 s, which wait 50 ms after a 429. Beside it, 300 searches a second ask for all of the first 1 to 3 words of a title.

| Case | Outcome |
|---|---|
| 1.2, 1.5 and 3 times the peak | Every limit was met in every run. An earlier run of 6 s answered 0.34 of the peak at 3 times, while a profiler was being attached, and needed 4 s to recover from 1.2 times. |
| 60,000 ids or keywords | [Fixed](bug-long-term-lists-pause-node.md). The one miss, 93 ms, was the process's first flood of keywords. |
| 12 common words in the simple template | [Fixed](bug-long-queries-shed-short-ones.md). A flood that also has as many terms remains open. |
| 2% scans | The third run missed. Its generator lagged by 12 ms at p99, against 1 to 2 ms in the others, so the host probably stalled. It was not repeated. |
| Phrases of 20 terms with a slop of 50, over 800 texts of 2,000 tokens with two distinct words | Missed, for [two causes](bug-sloppy-phrases-delay-simple-searches.md). Four further runs had a p99 of 57, 35, 41 and 32 ms with 4 refusals in all. The code before these fixes, at the same time, had 61, 57, 197 and 85 ms with 6. |
| Ten times the peak | Missed in two runs. Three more of 5 s answered 0.41 to 0.96 of the peak. |
| Indexing lag | Missed in every run, after the resumption. |

**At ten times the peak,** the event loops had 57% of the samples and the workers 33%. Sending a prepared 429 took 21%, receiving 5% and polling 2%. Of all samples, 17% were the loopback's
delivery to the generator. The admission check itself took under 1%, so little Java code is left to remove. An overload cycle of 12 ms in place of 5 answered 0.78, 0.09 and 0.57 of the peak, at a p99 of 717, 1,106 and 85 ms.

**While indexing is paused,** the node uses 1.3 of its 2 cores. In the first 3 s after the resumption, flushes take up to 0.7 and the compiler 0.2, so the workers stay at 0.53 and refuse 15 to 20% of the searches.
Several frozen chunks make a flush urgent, and an urgent flush does not sleep. Three attempts failed, in one run each:

| Attempt | p99 of the 5 s after the resumption, ms | Other effects |
|---|---|---|
| None | 74 | |
| Maintenance sleeps twice as long, which is the share of the expected-failure test | 64 | |
| Urgent flushes and merges sleep too | 70 | The host stalled in this run and the next, and other windows had up to 1,679 and 134 ms |
| Both | 59 | On three saturated nodes with full descriptions, the refused writes rose from 11 to 24% |

### Larger nodes and several shards

The same build ran on an idle machine. Three nodes of 4 cores, with the command of [the earlier runs](cost-of-fixes.md#release-050), alternated between two rates on one load. The unchanged code was not run again.

| Searches a second | p50, ms | p99, ms | With 429, % | Busy cores of 12 | CPU a search, µs |
|---|---|---|---|---|---|
| 12,000 | 4.5, 7.0, 4.7 | 16, 20, 16 | 0 | 9.5, 10.1, 9.5 | 794, 850, 790 |
| 18,000 | 30, 26, 27 | 115, 158, 110 | 11, 9, 11 | 11.9, 11.9, 12.0 | 744, 731, 746 |

So they do not refuse too early: at 740 µs, 12 cores serve 16,200 searches a second. The commit that answered all 18,000 took 650 µs. What the other 90 µs buy was not examined,
and neither was the p99 above 100 ms. In the last run, 0.3% of the updates got 429.

[Twelve nodes with four shards](where-the-time-goes.md) sustained 5,000 a second. Offered 1.2, 1.4, 1.8 and 4.8 times that, they answered 1.2, 1.3, 1.6 and 1.3 of it, at a p99 of 68, 111, 122 and 137 ms.
At the last rate, half of the counting rounds belonged to searches that were then refused: the first check sees only the coordinator's queue, and a coordinator remembers a shard's refusal for about 5 ms.
Most were refused during that round. Each second, 4,900 such rounds came with 37,000 further sub-requests, but only 7,000 further completed tasks. [Both are fixed](bug-searches-refused-after-counting.md#several-shards).

## The released code

These runs followed the fixes of [buffered phrases](bug-sloppy-phrases-delay-simple-searches.md) and of [several shards](bug-searches-refused-after-counting.md#several-shards). They had 8 cores of their own, beside builds and tests on the other 24, at a load average of 19 to 77.
The kernel reported 0.1 to 0.3% of steal. Yet the same node answered 0.83 to 1.43 of its assumed peak at 1.5 times that rate, so the cores were not isolated.
[The manual](../docs/reference/performance.md#overload) has the figures of the overload, the scans, the floods and the indexing lag. Every answer check passed.

- One run answered only 0.87 and 0.83 of the peak at 1.2 and 1.5 times, and 1.39 at 3 times. The cause is unknown.
- At ten times the peak, the generator lagged by 10 to 19 ms at p99. That case was not profiled again; [the last profile](#three-runs-of-one-build) is of the same HTTP code.
- The flood of phrases got 23 to 30 answers in each run, and otherwise 429.

| Cluster, in runs of 8 s | Offered a second | Answered | p99, ms |
|---|---|---|---|
| One node of 4 cores, 1M listings | 14,000 | 10,160, 11,576, 9,901 | 46, 45, 48 |
| | 22,000 | 9,394, 9,497, 8,402 | 53, 52, 57 |
| Three nodes of 2 cores, 300,000 listings in six shards of one copy | 7,000 | 4,908, 6,624, 5,002 | **127**, 57, **106** |
| | 12,000 | 4,775, 4,717, 4,747 | 60, 58, 43 |

Three nodes of 4 cores and twelve nodes did not fit these cores, so their earlier 110 to 158 ms are neither confirmed nor refuted.
The misses are just beyond the peak, where the shedding ends between bursts. A counting round above 0.2 ms queues like a query, and each of the two may wait for 50 ms.
In simulation that gives a p99 of 100 ms in the queues alone, against 50 for one round: `OverloadLimitsTest.searchOfTwoRoundsIsAnsweredWithin100MillisecondsInBursts`. That this explains the processes' figures is inferred. One wait limit for all rounds is untried.

### One share for all maintenance

A throwaway build limited all paced threads together to a fifth of the node's cores. It also paced flushes until the buffer was half full, and merges up to 14 segments.
It ran beside the unchanged code through 30 s of indexing lag and its catching up, on two nodes of 2 cores that swapped their cores between the pairs.

| Pair | Worst 5 s before the resumption, search p99 in ms: unchanged | One share | After it: unchanged | One share |
|---|---|---|---|---|
| 1 | 132 | 34 | 1,163 | 57 |
| 2 | 29 | 129 | 94 | 1,573 |
| 3 | 22 | 15 | 25 | 22 |

The result follows the cores and the host, also while no flush runs: both builds missed 50 ms in two pairs, and both met it in the third, when the host was least busy.
So these runs show no gain, and pacing urgent flushes has [cost writes](#three-runs-of-one-build) before. It was not merged, and needs an idle machine.

## Open

- The re-import leaves 1.2 of 6 cores idle. A rule between the two above may hold.
- `WriteShedder` remains: nothing else keeps a flood of small writes from starving searches. A coordinator that holds no searched replica does not pace.
- The served rate of a large node beyond saturation, and scans on a large shard, were not measured again.
