# Request budgets

## Problem

Version 0.1.0 had a limit for each input, and none for their products or their sum over concurrent requests. Twenty
`_msearch` requests for 10,000 hits ended a node. Three phrases that repeat a word 1,000 times held the workers for 31 s
despite a timeout of 1 s. Thirty clients that never read made a node refuse everything for 60 s.
`ExpandingRequestsIT` holds these requests.

## Memory

| Option | Verdict |
|---|---|
| More limits on inputs | Each new feature multiplies with the old ones. Rejected. |
| Charge a task for what its thread allocates | Needs no call at any allocation site, but counts garbage, so it would refuse a long scan that holds little. Not built. |
| **Reserve from one budget before allocating** | Deterministic, and the error names the limit. It misses whatever nobody reserves. |
| **Refuse large requests when the old generation is full** | Covers some of those misses, but acts only after a full collection. Kept as a second line. |

A task finds its account through its thread (`CurrentTask`), so a reservation is one line anywhere in the engine. Passing the
account would have touched every constructor between a search and its postings. An account is closed once, when its request ends,
so no error path has to release anything.

That has a price: a reservation that is never released counts a temporary array until the end. Inverting a keyword field
reserved 8 bytes a document, and three facets on a shard of 37M listings got 413 on a 6 GB heap. The field is now inverted
straight into entries of 4 to 32 bits.

## CPU time

| Option | Verdict |
|---|---|
| Make every loop resumable | Impossible inside Lucene's automaton builder or `BreakIterator`, and a nested aggregation would need an explicit stack. |
| Throw at the end of the slice, and restart as expensive | Loses the work, and the step then blocks the expensive threads. |
| **Replace the worker's thread, and let the step finish at a low priority** | Works for any code. A poll of about a nanosecond in long loops adds cancellation. |

Two first versions were wrong:

- The oldest of more than eight detached steps was evicted at once. On a cold JVM every worker overruns while it loads classes,
  and trivial searches got 429. A step must now have used 250 ms.
- The monitor polled every 10 ms, and every millisecond during a long step. A starved scan is always in a long step, so with 160
  nodes on one host the monitors took 3.6% of the CPU. It now sleeps for 100 ms, and a task that queues behind a long step wakes it.

Fuzzy terms over 24 characters no longer get an automaton. Ten of 250 characters had held a worker for
6 s or more. They are now compared directly with the terms that are long enough.

## What generated requests found

`MultipliedLimitsIT` draws every quantity log-uniformly up to its limit, and a third of the time at it. After all known requests passed, it found:

| Request | Result | Change |
|---|---|---|
| A phrase that repeats a word, on a large buffered document | The node exited: each slot decoded the word's positions again | One decoding for each distinct term, which is reserved |
| A bulk of 100,000 items with 800 paths in `filter_path` | No answer in 2 minutes | The filter remembers its transitions |
| Any search on a cold node with 8 workers | 429 | See above |

Reading the code found two more: 16 KB of short headers become about 400 KB of objects before a request exists, and a search of
500 indices compiles 500 copies. Both are now reserved.

Seeds 41 to 44, with 40 rounds each, found three more. Only the first failed the test. The others showed in class histograms after full
collections (`-Xlog:gc+classhisto*=trace`). The p99 is another client's, on shared cores, from one run before and one after.

| 12 concurrent requests | Outside the budget, on a 400 MB heap | Change | p99, ms |
|---|---|---|---|
| Multi-searches of phrases of 1,000 words | 12 bytes for each term and document of a batch. The node exited. | Reserved | 3,526 to 53 |
| A phrase prefix on buffered documents that repeat a word | 260 MB of `int[]`. Decoding sized two arrays by occurrences. | Sized by documents | 1,842 to 34 |
| Histograms with many metrics under many buckets | 12.5M results in the templates of empty buckets, with 373 MB live | Reserved | 3,058 to 9 |

Afterwards the seeds 3 and 41 to 44 passed, and no full collection left more than 266 MB. Other seeds may well find more.
A deferred exact phrase keeps its reservation, up to 12 KB for each term and segment, until the search ends.

## Collector pauses under large documents

While one bulk updated a 1 MB document 1,000 times, on three nodes with 1 GB heaps that shared 8 cores, another client's
searches had a p99 of 474 ms. The log showed full collections at half occupancy, after allocations of 64 to 128 MB in one piece.

- Regions of 8 MB cut the pauses of a node from about 390 to 70, but left full collections, and the pages of the write buffer
  assume the default size. Not kept.
- A chunk is now frozen once one term has two million entries, since a flush decodes a term into one array. The machine was too
  loaded to measure that change by itself. Afterwards, with 400 MB heaps, p99 was 40 and 57 ms.

The check of the old generation first used its size after any collection. Under G1 that includes garbage, and bulk requests got 429
on nodes whose next full collection left 35 of 400 MB. Only full collections count now.

Two cases still miss 50 ms on 8 reserved cores, and the nodes' logs show a full collection behind each:

| Case | p99, ms | Collections |
|---|---|---|
| 20 multi-searches for 10,000 hits | 185 | One of 165 ms, from 400 to 103 MB. Promoted garbage fills the heap faster than mixed collections free it. |
| 3,000 documents of 100 KB | 150 | 14 on the three nodes, of 42 to 111 ms, most with the heap about half full or less |

In the second case they follow humongous allocations. We suspect merges, which hold all positions of a term in one array, but did not confirm it.
With the same processes confined to 4 cores, and before the three changes above, six cases missed, with up to 330 ms. 1,000 updates of a 1 MB document had 137 ms there, with remark
pauses of up to 68 ms and no full collection, and 37 ms on 8 cores.

## What the tests tolerate

| Tolerance | Effect |
|---|---|
| Setup repeats a refused write | It first repeated after any error, and now only after 429. |
| A bulk with an oversized response may be answered or refused | The document count must equal the acknowledged items. |

Two tolerances were removed in 0.3.0. The probe had 8 connections, too few to queue the 32 searches that start shedding, and each case of
`ExpandingRequestsIT` waited up to 30 s until a write succeeded. Without them, both test classes passed four of four runs on a busy machine.

## A log entry of version 0.1.0

No automated test has such a directory. In a manual run, three nodes of a4a4688 with 512 MB heaps took 1,001 documents and then 1,000 updates of the one of 1 MB.
All three exited with `OutOfMemoryError`. c614b81b started on their directories in 27 s. Each node counted the 1,001 documents, showed all updates applied, and took a write.

## New seeds, and a generator for the shop features

Four of the seeds 102 to 108 failed, two by ending a node. A second generator covers custom analysis, scoring functions, filter and date facets,
scroll, index patterns and the other endpoints. We matched each slow request with execution samples and collector logs of the same interval.

| Request | Result | Change |
|---|---|---|
| 100 highlight patterns, hundreds of fields, 1,000 clauses | The node exited: each pair of pattern and field had a copy of the clauses | One target for each field, shared lists, and a reservation for each compiled search |
| An `_msearch` whose searches name many fields | The transport thread compiled the later ones, for 20 s | Every part of a large read starts on a worker |
| An index pattern, a scroll, or a short text with many synonyms | The same on an I/O thread, for up to 6.7 s | A search is compiled inline only while that is fast for its index |
| 12 `_msearch` requests of such texts | No answer in 2 minutes: compilation ignored the deadline | It honours it, and the paths through a token graph have 4,096 tokens in all |
| 12 `_msearch` requests of slow searches | Another client got 429 | [Three queues](scheduler.md#three-queues-for-simple-searches) |
| A large value through n-grams and `flatten_graph` | The node exited with 2M buffered tokens | Filters that retain tokens take 512K characters |
| 12 `_analyze` requests of 60 KB | The node exited | What filters hold is reserved |
| An evicted step that was rendering | 500, because closing the writer threw the same exception again | A new exception for each poll |
| `terms` with `size: 65535` under many buckets | 3 GB of garbage in a second | The selection is sized by the buckets that exist |

Reading the code found two faults that would have ended every replica:

- Only the chain of an `_analyze` request had limits. In an index definition, `pattern_replace` multiplies a value by 32 in each stage. `ExpansionMeter` now
  serves both, with limits that depend only on the text and the chain. A limit for each stage was rejected, since stages multiply; one for the result, since a last stage can drop everything.
- A merge holds all positions of one term, and its heap cost counted only documents. Allocation samples confirmed that these were the humongous arrays
  behind the full collections above. A field now stores its largest count.

Reading every loop does not last, so the audit is now a check. A step that uses 1 s of CPU time without a poll is logged with its stack, and the limit tests fail on that line.

Afterwards the seeds 107, 110, 111, 118, 120, 121 and 123 to 127 passed 25 rounds of three generators, the third of which covers nested fields.

## Promoted responses

The 20 multi-searches of `ExpandingRequestsIT` overflow the survivor space, and fill the old generation faster than one thread marks it. The other client's p99, mostly on shared cores:

| Option | p99, ms | Runs with a full collection |
|---|---|---|
| None | 173, 154, 128 | 3 of 3 |
| `G1OldCSetRegionThresholdPercent=50` | 113, 91 | 2 of 2 |
| `G1MixedGCCountTarget=2` | 81, 105 | 1 of 2 |
| The same, and marking from 35% | 110 | 1 of 1 |
| The same, and two marking threads, which would take both cores of a small node | 83, under 35 | 0 of the first |
| **`SurvivorRatio=2`** | 48, 45, and later 64, under 35, 136 | 2 of 5 |

## The cost of the accounting

A copy of the build returned at once from reservations, polls, the overrun monitor, HTTP admission and the meter of a log entry. Both ran the main job at the same time on
different cores of one machine, with the same seed.

| Nodes | CPU a search with accounting, µs | Without | Difference |
|---|---|---|---|
| Two of each on 3 cores, 40 s | 375, 368 | 357, 363 | 3.2% |
| The same, with the cores rotated | 364, 356 | 344, 358 | 2.6% |
| One of each on 2 cores, 250 s | 387 | 385 | 0.5% |
| The same on another machine, with the cores swapped | 363 | 354 | 2.5% |

Six pairs of 60 s at a higher rate gave -7%, 1%, 32%, 34%, -2% and 3%. In the two large ones, the nodes' warm-ups had already differed by a factor of three, and the slower
had not converged. The cause of that difference was not found.
