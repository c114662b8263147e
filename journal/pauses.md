# Collector pauses

## Problem

A node stopped for 20 to 40 ms at a time, and with many nodes in a search one of them is always collecting. Most of a young
collection was copying the write buffer: three objects for each document, and postings pages of 512 KiB.

All figures are single runs on a shared 32-core virtual machine whose load average was 25 to 95.

## The write buffer

| Option | Verdict |
|---|---|
| Native memory from `Arena` | Not built. It zeroes 4 KiB pages on the writer thread, has no huge pages without a system call of our own, and needs a second memory limit beside `-Xmx`. |
| Pooled arrays of any size | A growing backlog would still have each new array copied. |
| Pooled arrays that each fill one G1 region | Chosen. G1 never copies a humongous object, and the heap is already in huge pages. |

The pool holds free pages through weak references. So it needs no size limit, and an idle node gives the memory back.

## Marking cycles

The log showed a second cause that we had not expected: 45 marking cycles in 200 s, some at 15% occupancy, each with two pauses
of about 11 ms. G1's adaptive threshold leaves room for a young generation of 60% of the heap, and then every humongous
allocation starts a cycle. With a fixed threshold of 55%, two minutes of the main job have one cycle.

In a bulk load of 4M short listings on a 3 GB heap, the collector's threads fell from 11.7% of the CPU to about 4%. That run also
bounded the young generation to between 20% and 30%.

## Size of the young generation

One node on 4 cores, 8 GB heap, 1M listings, 5,000 searches and 10,000 updates a second, 30 s, with both changes above:

| Young generation | Pauses | Median / longest, ms | Sum, ms |
|---|---|---|---|
| Up to 60%, with a goal of 20 ms | 3 | 12.6 / 17.1 | 42 |
| 8% | 19 | 7.2 / 13.3 | 141 |
| 8%, with no survivor space | 21 | 5.8 / 8.4 | 128 |

So we set a goal of 10 ms, and that was wrong for bulk loads. Their pending requests take 12 ms to copy at any size, so G1 shrank
the young generation to 5% and paused for 13.6 s of an 86 s load. With a minimum of 20% it is 0.9 s of a 17 s load.

## Where it stands

The goal of a few milliseconds is missed. With the shipped options and 2M listings, 6,000 searches and 36,000 updates a second, a pause
came every 2 s, with a median of 12.6 ms and a maximum of 23. What survives now was not broken down; the search cache is the first suspect.

`--scenario backlog-drain` on an idle machine (454f9bd, three nodes on 12 cores, 24 GB heaps, 10,800 searches a second, one run)
misses its limits. The nodes were near their CPU limit, and pauses were not recorded.

| Phase | Search p99, ms | Write p99, ms | CPU an operation, µs |
|---|---|---|---|
| Empty buffer | 7 | 18 | 667 |
| 30,000 updates a second, mostly titles, with indexing paused | 187 | 99 | 978 |
| 3M documents buffered | 46 | 56 | 986 |
| Draining | 116 | 53 | 1,049 |
