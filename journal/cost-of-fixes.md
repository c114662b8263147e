# What the changes of releases 0.3.0 to 0.5.0 cost

The main job ran on release 0.2.0 (1bc35a2a) and on e2c3b844 alternately, three times each, on an idle 32-core AMD EPYC virtual machine.
That commit has most fixes of the write path, the memory limits and the scheduler, but is not the final code.

    bin/kavra bench small --cores 0-11 --load-cores 12-19 --heap 8g --warm-up-seconds 30 --rate 12000 --seconds 30 --seed 1

| Measure | 1bc35a2a | e2c3b844 |
|---|---|---|
| CPU for a search and its updates, µs | 597, 561, 643 | 576, 628, 655 |
| Search p99, ms | 5.8, 5.1, 8.9 | 5.1, 6.1, 7.4 |
| Write p99, ms | 13.1, 12.6, 19.6 | 13.2, 14.5, 16.6 |
| Bulk load, listings a second | 57,957; 67,957; 67,466 | 63,140; 66,092; 56,380 |

The medians are 5% more CPU and a 6% slower load, both within the range of the earlier release's own runs. The host was contended during
the third pair. Every answer check passed. Each run of 0.2.0 logged a 429 for a simple search before the measured period, and no later run did.

The same command, after further fixes of memory limits, admission and I/O threads:

| Measure | 1bc35a2a | 8464d589 |
|---|---|---|
| CPU for a search and its updates, µs | 678, 625, 628 | 658, 646, 621 |
| Search p99, ms | 13.2, 7.0, 7.0 | 10.0, 6.7, 11.1 |
| Write p99, ms | 27.4, 15.7, 16.6 | 21.9, 15.2, 24.2 |
| Bulk load, listings a second | 54,886; 58,316; 63,193 | 63,544; 59,922; 54,032 |
| Time that the virtual cores waited for the host, s | 143, 16, 27 | 47, 15, 49 |

Median CPU is 3% higher. The median p99s are higher too, but follow the host's contention. Every run was sustained, with no wrong answer.

After the fixes of replay and recovery, on a contended host:

| Measure | 1bc35a2a | 75185c25 |
|---|---|---|
| CPU for a search and its updates, µs | 613, 568, 607 | 603, 627, 631 |
| Search p99, ms | 11.1, 5.4, 6.7 | 7.0, 20.7, 6.8 |
| Write p99, ms | 24.3, 12.9, 14.8 | 17.8, 41.0, 16.5 |
| Bulk load, listings a second | 54,590; 72,392; 45,578 | 54,115; 50,170; 62,239 |
| Time that the virtual cores waited for the host, s | 24, 0, 81 | 13, 232, 30 |

## Release 0.3.0

| Measure | 1bc35a2a | 245335d0 |
|---|---|---|
| CPU for a search and its updates, µs | 621, 598, 599 | 601, 599, 616 |
| Search p99, ms | 6.8, 6.2, 5.7 | 5.6, 5.5, 5.9 |
| Write p99, ms | 15.0, 13.8, 13.4 | 13.2, 13.3, 14.7 |
| Bulk load, listings a second | 55,815; 65,369; 68,136 | 63,435; 65,514; 67,398 |
| Time that the virtual cores waited for the host, s | 5.1, 0.7, 0.4 | 0.6, 0.4, 1.0 |

On this quiet host, the main job shows no cost beyond the variation between runs. Every run was sustained, with no wrong answer.

## Release 0.4.0

0.3.0 (740e0825) and d747e663 alternated on the same kind of machine, each with its own generator, with seeds 1, 2 and 3.
d747e663 has `-XX:MaxNewSize=2g`, which was removed later.

    bin/kavra bench small --cores 0-11 --load-cores 12-19 --heap 8g --warm-up-seconds 30 \
        --rate 12000,18000,20000,22000,24000 --seconds 15 --model-percent 25 --seed N

| Measure | 740e0825 | d747e663 |
|---|---|---|
| Bulk load, listings a second | 53,310; 65,084; 69,725 | 48,049; 47,627; 49,134 |
| CPU of the load, s | 323, 273, 246 | 409, 411, 400 |
| Time that the virtual cores waited for the host, s | 25, 3, 39 | 1, 4, 10 |

| Searches a second | Commit | Search p99, ms | Write p99, ms | CPU a search, µs | Searches with 429 |
|---|---|---|---|---|---|
| 12,000 | 740e0825 | 6.4, 6.3, 6.2 | 14, 14, 15 | 637, 619, 625 | |
| | d747e663 | 5.9, 7.2, 7.3 | 15, 16, 16 | 643, 656, 689 | |
| 18,000 | 740e0825 | 13, 33, 803 | 22, 38, 80 | 530, 539, 605 | 0; 0; 13,379 |
| | d747e663 | 11, 27, 15 | 21, 42, 24 | 546, 546, 557 | |
| 20,000 | 740e0825 | 20, 30, 455 | 24, 34, 71 | 491, 544, 585 | 0; 0; 28,310 |
| | d747e663 | 16, 20, 31 | 25, 30, 31 | 512, 520, 555 | |
| 22,000 | 740e0825 | 205, 135, 37 | 40, 40, 32 | 464, 530, 493 | 0; 0; 1 |
| | d747e663 | 24; 30; 2,163 | 33, 37, 52 | 492, 505, 614 | 0; 0; 4,326 |
| 24,000 | 740e0825 | 36, 475, 25 | 30, 44, 31 | 444, 549, 452 | 0; 35,699; 0 |
| | d747e663 | 104, 477, 346 | 37, 47, 54 | 468, 516, 604 | 95; 14,499; 73,278 |

Every answer check passed. Median CPU a search is 5% higher at 12,000, outside the range of 0.3.0, and within that range at the other rates.
The highest rate that held for 15 s was 24,000, 20,000 and 24,000 before, and 22,000, 22,000 and 20,000 after; 0.3.0 missed lower rates in both runs that held 24,000.

**The median load is 26% slower, and takes 136 s more CPU.** The synthetic warm-up searches, which each node runs once when it first holds
a large replica, explain most of the CPU, but not the rate. Three alternating loads of a2f83360:

| Synthetic searches | Thousand listings a second | CPU, s |
|---|---|---|
| Enabled | 49.1, 46.0, 43.8 | 414, 431, 445 |
| Disabled | 57.9, 46.6, 50.3 | 322, 295, 339 |

| Further loads | Listings a second | CPU, s | Search workers, s | JIT compilers, s |
|---|---|---|---|---|
| d747e663, one node profiled | 37,353 | 508 | 39 | 101 |
| The same without `MaxNewSize` | 42,308 | 460 | 33 | 90 |
| 740e0825, one node profiled | Timed out on a contended host | | | |
| 0f560676, which has no `MaxNewSize` | 41,109 | 409 | | |
| 740e0825, one node on two cores of a busy machine, 600,000 listings | 18,218; 16,740 | 42, 46 | under 0.3 | 12, 13 |
| 87523cc6, likewise | 16,392; 12,557 | 52, 68 | 4.5, 3.8 | 14, 19 |

Thread times count from the start of the process. In the last two rows the HTTP threads also rose, from 2.0 and 2.3 s to 4.1 and 5.6 s;
the threads that prepare and apply writes did not.

### The cause of the slower load

We were wrong that the warm-up does not explain the rate: those loads were compared with 0.3.0 on another host. Here two clusters of 12 cores load 2M listings side by side,
so both meet the same contention. Only the rows "with" run synthetic searches. Thread times are the sum of three nodes.

| Thousand listings a second | Beside it | CPU of the load, s | JIT compilers, s |
|---|---|---|---|
| 740e0825: 48.6 | a302a010: 48.7 | 326, 337 | 51, 59 |
| ca1cf60d: 49.6 | a302a010: 51.0 | 319, 327 | 53, 59 |
| ca1cf60d: 49.4 | 5c128437: 47.7 | 307, 315 | 52, 56 |
| 95ef31ed: 42.6 | 5c128437: 42.8 | 365, 366 | 57, 60 |
| 04462d89: 54.0, 52.0 | 571fd0d0: 54.7, 52.0 | 295, 300; 319, 317 | 54, 54; 57, 56 |
| 95ef31ed: 49.0 | **a302a010, with: 38.9** | 335, 468 | 55, 108 |
| 740e0825: 40.8, on a machine that had just started | **a302a010, with: 36.4** | 379, 515 | 56, 111 |

The write path has not become slower. The warm-up costs each node about 45 s of CPU, once: 18 in the compilers, 11 in search workers, 9 in HTTP and the transport.
It ends after 10,000 searches or a minute, so a longer load should lose the same 6 to 10 s.

### Under one generator

0.3.0 and dcbec4f9 alternated, both under the generator of dcbec4f9, with seeds 1, 2 and 3. A few fixes followed that commit.

    bin/kavra bench small --home BUILD --cores 0-11 --load-cores 12-31 --heap 8g --warm-up-seconds 25 \
        --rate 18000,22000 --seconds 15 --model-percent 10 --seed N

| Measure | 740e0825 | dcbec4f9 |
|---|---|---|
| Bulk load, listings a second | 50,573; 71,555; 66,030 | 44,667; 47,170; 53,169 |
| CPU of the load, s | 355, 245, 261 | 425, 416, 370 |
| Time that the virtual cores waited for the host, s | 2, 0, 11 | 1, 180, 2 |

| Searches a second | Commit | Search p99, ms | Write p99, ms | CPU a search, µs | Searches with 429 |
|---|---|---|---|---|---|
| 18,000 | 740e0825 | 19, 10, 19 | 29, 21, 28 | 559, 525, 542 | |
| | dcbec4f9 | 19, 498, 13 | 31, 108, 22 | 581, 596, 541 | |
| 22,000 | 740e0825 | 151, 42, 22 | 47, 29, 31 | 555, 474, 475 | 11,551; 0; 0 |
| | dcbec4f9 | 401; 1,958; 52 | 49, 118, 28 | 548, 575, 472 | 204; 58,994; 0 |

Every answer check passed. The host was contended during the second run of dcbec4f9, and the generator fell behind too. In the other two pairs, CPU a search
differs by -1% to +4%; with all runs, the median at 18,000 is 7% higher. **0.3.0 held 22,000 twice, and dcbec4f9 never.** The median load is 29% slower, or 12 s longer.
These runs show no gain for the main job on three nodes.

### Three more pairs, with a profile

0.3.0 and ddb4d356 alternated under the same command and seeds, with the generator of ddb4d356. Fixes of jobs, ranking and restores followed that commit.

| Measure | 740e0825 | ddb4d356 |
|---|---|---|
| Bulk load, listings a second | 50,926; 71,044; 60,640 | 43,365; 46,109; 47,231 |
| CPU of the load, s | 356, 248, 292 | 452, 413, 408 |
| Time that the virtual cores waited for the host, s | 12, 1, 3 | 2, 13, 1 |

| Searches a second | Commit | Search p99, ms | Write p99, ms | CPU a search, µs | Searches with 429 |
|---|---|---|---|---|---|
| 18,000 | 740e0825 | 12, 12, 17 | 21, 23, 28 | 531, 540, 557 | |
| | ddb4d356 | 14, 25, 11 | 23, 34, 23 | 546, 592, 544 | |
| 22,000 | 740e0825 | 27, 28, 80 | 29, 30, 38 | 488, 486, 505 | |
| | ddb4d356 | 37; 2,048; 19 | 34, 58, 27 | 505, 607, 476 | 0; 1,080; 0 |

Every answer check passed. **Each build held 22,000 for 15 s twice,** although nothing had been changed for speed. Over both series, 0.3.0 held it in four of six runs and the new builds in two.
That rate allows 545 µs a search, so a run that is a tenth slower misses it. The new builds' two worst runs had their longest waits for the host, but 0.3.0 held it twice with waits of 11 and 12 s.
The median load is 24% slower. Neither build was run for ten minutes.

**The miss was far worse than those of 0.3.0.** Search p99 rose from 0.4 to 2.2 s within 12 s, the median was 1.1 s, and only 0.3% of the searches got 429. Both earlier series have such a run,
while the worst p99 of 0.3.0 in those tables is 0.8 s. So a slight overload seems to be shed too late. Where the searches wait was not examined.

After the first pair, one node of each cluster was profiled with async-profiler for 14 s, at 18,000 searches a second. One run each:

| µs of CPU a search | 740e0825 | ddb4d356 |
|---|---|---|
| The node | 538 | 524 |
| Query | 179 | 161 |
| Of that: planning; ranking passes; counting; tiers | 58; 49; 36; 30 | 52; 30; 31; 41 |
| Fetch | 57 | 53 |
| Parsing and starting a search | 37 | 40 |
| Rendering | 23 | 22 |
| Applying writes | 37 | 36 |
| System calls, in any row | 100 | 105 |
| Heap accounts; overload detection; node health | | 3.2; 0.4; 0.1 |
| Background threads, mean of three nodes | 18 | 3 |

**We guessed that new mechanisms had consumed the gain of the leaf search. At this size that gain is only 18 µs,** or 3% of a search, which is less than the spread between runs.
The three suspects in the table take 4 µs. Both builds divided the tasks among the nodes within 6%, with mean queue delays of 0.5 to 0.7 ms, and no collection paused for over 11 ms.

One node with 400,000 listings, on three cores of a busy machine, took 488 µs a search with 740e0825 and 547 with c52e36c2, in one run each. Only the second profile had a flush,
and it had twice the compilation. Its query phase took 31% more samples, so the new tiers may cost more than they save on small segments.

Untried: running the synthetic warm-up only on idle CPU, skipping sorted prefixes and co-occurrence tiers on small segments, and planning once for all leaves.

## Release 0.5.0

Release 0.4.0 (06c55b07) and 0ea1a510 alternated, three times each, on an idle 32-core AMD EPYC virtual machine. That commit has nearly all fixes, but is not the final code.

    bin/kavra bench small --cores 0-11 --load-cores 12-31 --heap 8g --warm-up-seconds 25 --rate 12000,18000 --seconds 15 --model-percent 10 --seed 1

| Searches a second | Commit | Search p50, ms | Search p99, ms | Write p99, ms | CPU a search, µs | Of that on shards |
|---|---|---|---|---|---|---|
| 12,000 | 06c55b07 | 1.3, 1.5, 1.3 | 6.3, 7.2, 6.2 | 13.8, 17.0, 14.5 | 637, 672, 638 | 230, 261, 236 |
| 12,000 | 0ea1a510 | 8.6, 4.2, 4.7 | 40.2, 21.8, 23.9 | 27.9, 20.6, 23.3 | 868, 790, 803 | 454, 398, 406 |
| 18,000 | 06c55b07 | 2.5, 4.2, 2.6 | 10.9, 16.5, 11.8 | 22.7, 27.9, 21.9 | 533, 565, 542 | 236, 255, 239 |
| 18,000 | 0ea1a510 | 19.5, 18.9, 23.2 | 67.6, 77.3, 247.8 | 30.0, 28.5, 31.2 | 652, 648, 648 | 381, 373, 378 |

The bulk load stored 35,270, 44,827 and 44,618 listings a second before, and 44,609, 48,589 and 52,562 after. No search failed, and every answer check passed.

A search takes 20 to 26% more CPU by the medians, and 18,000 a second no longer meets 50 ms. The likely cause is the [counting round](statistics-of-the-documents.md) of each scored search; no fix was measured by itself.

### With earlier shedding and the later fixes

The same command and kind of machine, for the commit "Give the held script a new value, as the simulation's checker requires":

| Searches a second | Release | Search p50, ms | Search p99, ms | Searches with 429, % | Write p99, ms | CPU a search, µs | Of that on shards |
|---|---|---|---|---|---|---|---|
| 12,000 | 0.4.0 | 1.2, 1.2, 1.7 | 5.6, 5.8, 7.9 | 0 | 14.6, 13.5, 17.0 | 618, 620, 682 | 223, 237, 265 |
| 12,000 | 0.5.0 | 9.0, 10.5, 9.9 | 31.0, 35.6, 32.0 | 0 | 27.9, 27.4, 28.2 | 829, 782, 847 | 437, 410, 445 |
| 18,000 | 0.4.0 | 2.8, 4.8, 5.5 | 12.1, 22.1, 18.3 | 0 | 24.8, 30.5, 30.7 | 544, 574, 566 | 237, 267, 266 |
| 18,000 | 0.5.0 | 28.9, 35.3, 36.4 | 114, 170, 96 | 7.7, 12.9, 22.9 | 31.4, 38.7, 38.4 | 705, 732, 825 | 384, 398, 437 |

The bulk load stored 45,528, 47,400 and 44,479 listings a second before, and 49,065, 48,473 and 46,539 after. In the last run at 18,000, 0.3% of the writes got 429.

A search takes 29 to 34% more CPU by the medians. **At 18,000 a second the nodes now refuse searches that the earlier commit answered, and p99 is no better.** We did not separate the new polls from the earlier shedding.

### The release

The same command and kind of machine, for commit ad9a76eb. The later commits change recoveries, composite keys and closed connections.

| Searches a second | Release | Search p50, ms | Search p99, ms | Searches with 429, % | Write p99, ms | CPU a search, µs | Of that on shards |
|---|---|---|---|---|---|---|---|
| 12,000 | 0.4.0 | 1.7, 1.2, 1.9 | 9.3, 6.0, 8.8 | 0 | 22.0, 14.4, 20.4 | 678, 624, 694 | 268, 234, 278 |
| 12,000 | 0.5.0 | 6.6, 2.6, 2.7 | 21.2, 11.0, 12.3 | 0 | 24.3, 16.5, 16.8 | 797, 746, 753 | 407, 342, 340 |
| 18,000 | 0.4.0 | 4.4, 4.7, 1,810 | 17, 131, 2,212 | 0, 1.4, 0.9 | 25.5, 42.8, 145 | 554, 589, 698 | 256, 271, 328 |
| 18,000 | 0.5.0 | 29.3, 8.2, 13.8 | 100, 23, 135 | 12.9, 0, 4.5 | 37.6, 24.1, 34.0 | 734, 576, 654 | 399, 318, 352 |

Every answer check passed. A search takes 11% more CPU by the medians, at both rates, and each release held 18,000 in one of three runs.
The host was not quiet, and that favoured 0.5.0: the virtual cores waited 32, 4 and 74 s in the runs of 0.4.0, and 25, 0.4 and 1.4 s in the others. So this does not show that the cost has fallen from a third.
