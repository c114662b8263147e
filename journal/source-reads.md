# Sources that are not in memory

## Problem

A node's 150M listings of 1 KB have 75 GB of sources, which do not fit its page cache beside the index. A search worker or the writer took one page fault after another
for them, and a thread in a page fault also delays every safepoint.

## Options

| Option | Verdict |
|---|---|
| Every fetch on an I/O pool | Two hand-offs for each cached fetch, which takes 5 µs |
| `pread` with `RWF_NOWAIT`, then a pool | A descriptor for each of over 1,000 source files, and a system call for every hit |
| `io_uring` | No threads, but a native library, and containers often forbid it |
| `mincore`, then `MADV_WILLNEED` for the batch and `MADV_POPULATE_READ` on a pool | Chosen. The read path stays as it is, and a wrong guess costs only a page fault. |

Only the last was built. After 10 s without a miss, one batch in 32 calls `mincore`, so a node with cached sources pays almost nothing.

The writer cannot suspend, because entries apply in order. So each replica decodes an entry once more when it is appended, and starts its reads during the sync and
the replication. The writer then issues what is still missing together, which also covers a replay. It can still wait for a read that outlasts the commit.
The gains of these parts were not measured separately.

In a segment of 150M documents an id has four fingerprint bits, so the id table's first guess is wrong for a few percent of the ids. The prefetch compares whole hashes.

## Results

`kavra bench node --listings 20000000 --cores 0-23 --load-cores 24-31 --heap 16g --rate 20000,40000,60000 --seconds 8 --warm-up-seconds 28`, with 22,500 updates a second,
on an idle 32-core virtual machine. `--evicted-source-share 0.67` evicts two thirds of the sources again a second after each pass, hot pages included. Three alternating runs:

| | Release 0.3.0 | With batched reads |
|---|---|---|
| Cached, 40,000 offered: p99, ms | 16, 15, 16 | 16, 15, 14 |
| Cached, 40,000: CPU, µs a sub-request | 351, 338, 359 | 352, 341, 345 |
| Cached, 60,000: p99, ms; all answered | (cut off), 25, 37 | 45, 28, 26 |
| Evicted, 20,000: p99 of searches / updates, ms | 19 / 36, 15 / 28, 17 / 35 | 18 / 25, 18 / 30, 14 / 21 |
| Evicted, 40,000: answered a second | 35,319, 36,591, 37,037 | 39,919, 38,937, 39,914 |
| Evicted, 40,000: p50 / p99, ms | 40 / 63, 39 / 116, 36 / 102 | 9 / 43, 10 / 81, 9 / 24 |
| Evicted, 60,000: answered a second | 35,912, 36,064, 37,054 | 55,155, 53,908, 54,451 |
| Evicted, 60,000: p99 of searches / updates, ms | 73 / 51, 77 / 57, 77 / 80 | 259 / 181, 115 / 67, 327 / 184 |

The highest rate rose 1.5 times, to 91% of the 60,000 that the cached node answered. The cached peak was not measured in these runs; an earlier run of 0.3.0 had 67,000, of which this is 81%.
The node is then short of CPU: a sub-request costs 75 µs more, half of that on the pool, although the old page faults cost as much.

The p99 does not hold at 40,000, and beyond the peak it is worse than before. In both builds, some runs with eviction had bursts of 600 to 4,000 searches that failed on their shard, and
the cause was not found. The evictor itself is a suspect: it holds the node's memory map and interrupts every core while it unmaps 2.5 GB. A run under a real memory limit would tell.

The bursts fit the read barrier, from reading only: once the writer has applied nothing for 20 ms while a peer is ahead, it fails all waiting searches, which is 1,000 at 50,000 a second.
A coordinator then asks another replica, and the benchmark does not. The writer's wait for the disk is what remains to be removed.

## Postings first

Source files are mapped for random access, so the kernel evicts their pages before those of the postings. Two gaps were closed by reading the code, and not measured:

- A long merge writes postings that nothing has read yet, so source reads may evict them. It now reads them back before it installs the segment.
- The preloader read files in the order of their names, so the terms came after the sources, and never when those did not fit.

`mlock` would be a guarantee, but it needs a raised limit, and turns a shortage of memory into a killed process.

## Other readers

Nested and inner hits use the pool. A sort by long ids, a move's catch-up and a digest cannot suspend, so their thread issues a batch of reads and waits in a system call.
Tests count their page faults; the time that this saves was not measured.
