# Isolation runs of version 0.1.0

These runs of the [scenarios](../docs/internals/scheduling.md#scenarios) are of commit a4a4688 and its predecessors, before
[request budgets](request-budgets.md) and the present [overload control](overload.md).

One node with one shard and **one copy**, on 4 cores of an AMD EPYC virtual machine with 32 GB, and the load generator on
4 more, by `--url`. The log was on disk; segments were in a memory file system that overflowed to swap. The host was shared,
so runs vary. Three copies on three machines were [also run](scheduler.md#three-machines), but that network alone exceeded the 50 ms limits.
Every answer check passed; the naive model was compared only after the restart.

## Expensive searches

20M listings, a 4 GB heap, and 1,754 searches a second against a peak of 2,924. Two runs, with phases of 30 s:

| 2% of searches are | Simple p99, ms | Write p99, ms | CPU asked for / free CPU | CPU used / free CPU | Answered |
|---|---|---|---|---|---|
| Simple too | 18, 9.3 | 28, 14 | | | |
| Wildcards and facet scans | 12, 12 | 16, 16 | 4.4, 2.99 | 1.07, 1.02 | 20%, 37% |
| Phrases that look cheap | 23, 18 | 16, 16 | 7.0, 5.7 | 0.83, 0.75 | 20%, 24% |
| Scans whose client disconnects | 9.7, 8.2 | 12, 11 | | 0.38, 0.35 | |

No simple search was rejected, and the other expensive ones got 429. Repeated wildcards are cached, so the scans' demand varies.
Over 120 s of the phrases, p99 was 22 ms, and 63 ms in the worst window of 5 s.

A node's first flush and its first scans make the JVM recompile, which can raise p99 to 200 ms and more for a few seconds, with some 429s.
The scenario reports its first scans apart; use `--warm-up-seconds 120` to get past the flush.

## A write backlog

One run of each size. The 20M run had a 20 GB heap, on 4 cores of a larger machine that ran other tests, with all its files in a memory file system.

| Buffer | 20M listings, 720 searches/s: simple p50 / p99, ms | p99 / empty | Write p99, ms | 10M listings, 2,100 searches/s: simple p99, ms | p99 / empty |
|---|---|---|---|---|---|
| Empty | 1.0 / 4.5 | | 5 | 4.6 | |
| 3M documents | 2.0 / 10 | **2.2** | 13 | 24 | **5.3** |
| Draining, for 17 and 25 s | 2.2 / 17 | **3.9** | 20 | 35 | **7.7** |

No request failed at 20M. At 10M, **228** searches got 429 when the drain began.
The limit of 50 ms holds, and that of 1.5 times is **missed**: the buffer is on the heap, and collecting it stops the node for 20 to 40 ms,
about once a second at the higher rate. While 30,000 updates a second filled the buffer, p99 was 19 ms at 20M (98 ms, with 429s, on a cold JVM) and 152 ms at 10M.

After `backlog-restart` killed the node with 3.02M documents buffered, it answered again in 47 s at 20M and 63 s at 10M, and the index matched the naive model.

CPU time of a search in one engine, with and without postings in the buffer, from
`bin/kavra bench backlog --dir D --design BUFFER,SCAN`, which adds 3M listings to 2M:

![CPU time of a search against the backlog](../docs/images/backlog.svg)

## Three times the peak load

20M listings, one run each:

| Load | Peak | Accepted a second | p99 of the median second, ms | Recovery |
|---|---|---|---|---|
| Searches, 30 s | 3,000 | 4,875 | 65 (1,376 in the first second) | 1 s |
| Updates, 20 s | 90,000 | 192,750 | 391 | Under 1 s, but 4 of the next 20 seconds had a p99 of 54 to 241 ms |

The rest got 429, and the node neither restarted nor changed its term. The peak is the last rate that a search of about a minute
confirmed, so it is below what the node accepts without the latency limit.

## Memory over 30 minutes

The main job on 20M listings with a 5 GB heap: `--rate 1200 --seconds 1800`. Simple p99 was 20 ms, and 264 of 2.2M searches got 429.

| Minutes | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| Least heap in use after a collection, MiB | 1,579 | 1,621 | 1,679 | 1,655 | 1,690 |
| Resident outside the heap and mapped files, MiB | 270 | 270 | 270 | 271 | 271 |

The heap rose by 111 MiB while 4.3M updates were applied, and by 11 MiB over the last ten minutes.
