# Write buffer

## Problem

An acknowledged write must be searchable at once, and indexing can fall millions of documents behind. If a search scans the backlog, one slow merge makes every search slow.

## Options

Early throwaway experiments, with analysis left out:

| Structure | Append, ns | Query at 100,000 documents, µs | At 1M |
|---|---|---|---|
| SIMD scan of term ids | 15 to 19 | 185 | 3,732 |
| Bit-sliced Bloom signatures | 210 to 260 | 28 | 314 |
| Append-only postings | 430 to 1,100 | 2.9 | 28 |

Only postings keep a term's cost proportional to its matches. Lucene's own buffer cannot be read while it is written, and reopening it every 10 ms managed 5,000 updates a second.

## Choice

New tokens go to an unindexed tail, which searches scan. At 512 tokens a field's tail is moved into append-only postings in one batch, so that the cache misses overlap. A posting is one int, the document above the position, so a flush copies postings into a segment without analysing anything again. A checkpoint stores a chunk in that analysed form: recovery then cannot depend on a mapping that changed meanwhile.

## Latency against backlog

`kavra bench backlog`: one thread, 2M listings in segments, then 3M new ones with indexing paused. So the corpus itself grows 2.5 times. CPU time of a search with its fetch, mean / p99 in ms, on a busy shared machine:

| Added | Plain scan | Chunks that double, up to 512,000 | Chunks by the square root of the backlog | Chunks of 131,072 (chosen) | Indexing not paused |
|---|---|---|---|---|---|
| 0 | 0.62 / 8.6 | 0.31 / 1.9 | 0.24 / 1.3 | 0.18 / 0.9 | 0.20 / 1.0 |
| 0.5M | 12 / 103 | 0.66 / 4.9 | 0.33 / 1.4 | 0.37 / 1.9 | 0.37 / 1.6 |
| 1M | 28 / 215 | 1.02 / 10.6 | 0.50 / 2.2 | 0.37 / 1.7 | 0.38 / 1.9 |
| 2M | 33 / 241 | 1.25 / 12.3 | 0.56 / 2.5 | 0.46 / 2.1 | stopped at 1.5M (0.65 / 5.1) |
| 3M | 70 / 531 | 1.46 / 13.5 | 0.60 / 2.8 | 0.65 / 3.4 | |

The scan's points have 250 searches each, so its p99 is rough. Its first row has the same empty buffer as the others but was timed later, on a busier machine, so its other rows may be up to three times too high as well. Up to 1M, where both were measured cleanly, a search over the backlog cost the same as one over the same documents in segments. The columns come from different commits, and the searcher got faster between them: compare each with its own first row.

Doubling was the first design, on the guess that the number of chunks was what mattered. It was not. The searcher caches decoded postings for leaves that no longer change, and decoded the growing chunk again for every search, so a growing chunk of 512,000 documents cost more than 25 frozen ones. Sizing chunks by the square root of the backlog balanced the two costs. Later the searcher learned to extend its cached postings as a chunk grows, and bulk loads wanted larger chunks as well, so one rule replaced the formula: four times the normal size whenever another chunk waits for its flush.

With postings that are searched in place, the same command gives 0.25 / 1.2 ms empty, and at 3M 0.83 / 3.3 ms with the buffer's postings
against 146 / 1,100 ms with a plain scan. That run is [the plot](../docs/images/backlog.svg). Its heap was touched in advance: otherwise page faults count as CPU time, and put p99 at 6 to 9 ms.

## On a running node

One node on 5 cores with 5M listings, 1,500 searches and 3,000 updates a second from `kavra bench`. The backlog was made by title changes, so the corpus kept its size. Every read-after-write probe and answer check passed in every phase.

| Phase | Heap | Simple search p50 / p99, ms | Write p99, ms | CPU a search with its updates, µs |
|---|---|---|---|---|
| Empty buffer | growing | 1.0 / 4.2 | 24 | 861 |
| 3.2M documents buffered (6.6 GB) | growing | 1.3 / 15.4 | 27 | 1,205 |
| The 50 s in which the backlog drained | growing | 1.5 / 709, and 1.9% got 429 | 301 | 2,447 |
| Empty buffer | fixed | 1.0 / 5.8 | 22 | 818 |
| 3.2M documents buffered | fixed | 1.0 / 17.8 | 9 | 1,048 |
| The 50 s in which the backlog drained | fixed | 1.4 / 19.8 | 24 | 1,912 |

The first drain stalled: its 5-second windows had a p99 of 19, 22, 140, 1,098, 20, 21, 65 and then 5 ms. Collections took 3.7 s in the whole run, so they were not the stall. The heap had started at 12 GB and grown past 16 GB with `-XX:+AlwaysPreTouch`, which touches every added page while allocation waits. With the heap fixed at 21 GB and the same code, the worst window was 40 ms. That is one run, on a machine that was also quieter, so it supports the explanation without proving it. The launcher now uses that option only with a fixed heap.

With the full buffer, p99 is within 50 ms but 3.1 to 3.7 times its value with an empty one, against a goal of 1.5. The median hardly moves and the CPU is 1.3 to 1.4 times. The tail was not profiled; a guess is the first decoding of frequent terms in 25 new chunks.

An earlier run at 2,000 searches a second, while the machine was short of memory, gave a p99 of 181 ms with an empty buffer, 27 ms with the full one, and 299 ms while it drained.

A node that was killed with `kill -9` while it held 2,567,038 buffered documents came back with exactly those, and 5,000,000 in all. The benchmark's comparison with its naive model then found no wrong answer. The aim was 3M, but the machine was too busy to take the writes. The restart took 42 s on those busy cores, and the searches of the first half minute took many seconds each or timed out, while the node compiled its code, flushed the backlog and had no term statistics yet.

## A backlog's real memory

Once segments were searched in place, only chunks needed decoded postings. A backlog of 3M at 2,100 searches a second then ran a 14 GB heap
through 31 full collections and out of memory, although the buffer counted under 6 GB and the cache stayed within its 2.5 GB. That run had
chunks of 524,288 documents, so the default size may have lasted longer.

- A term's postings in a growing chunk were cached with their size at the first search, and then grew with the chunk. Normally a flush
  drops them seconds after the freeze. With indexing paused, every chunk kept them. A chunk now has a separate cache scope that ends at the freeze.
- Frozen chunks cached positions and a document array for each term, which only phrases read, and phrases decode their own.
  The cache now holds the document sets and frequencies alone. At 2.2M buffered documents it had 0.77 GB, against 1.77 GB.

With both, the same backlog needs 9.2 GB of a 12 GB heap, with no full collection.

## What the tail is

The guess above looks wrong: p99 follows the collector, not decoding. With 3M documents buffered on 10M listings, the search workers used 1.7 cores and the
median rose from 1.2 to 1.4 ms, but p99 went from 11.7 to 27 ms. With three quarters of the heap live, G1 marks continuously, and stops the node for
17 to 41 ms every 1.5 s, which is over 1% of the time. That run's empty-buffer figure included a flush; without one it is 4.6 ms, against 24, so the ratio is 5.3.

| Tried | Result |
|---|---|
| A young generation of 2 GB in a 14 GB heap | Pauses of 55 to 69 ms every 5 s, and a p99 of 48 ms. Worse. |
| ZGC with a 13 GB heap | 6.5 ms empty, 42 ms full and 356 ms draining, with no allocation stall. Worse, probably because its concurrent work takes the cores instead. |
| Chunks of 524,288 documents once a backlog exists | 14 leaves for 29, 12% less memory, and 0.37 against 0.47 ms a search at 3M in one run, but no gain up to 2M. The growing chunk's uncounted cache grows with it, so it was not kept. |

The fix that remains is to keep frozen chunks outside the heap, or in a few large arrays: a chunk has three objects for each document.
That was not built.

## Draining

Two flush threads drained 3M documents in 15 s, and beside the collector and the compiler they raised simple p99 to 85 ms. Flushes had never given way
to searches, because they free memory. That matters only while the buffer still fills, so a flush now sleeps like a merge unless a chunk was frozen in
the last 10 s. In one run each, p99 while draining fell from 85 to 35 ms, and the drain took 25 s. 228 searches still got 429 at its start.

## Restart

On 10M listings a node that was killed with 3,018,106 buffered documents answered after 63 s and matched the naive model. On 20M the index and the heap
did not fit the machine: p99 was 410 ms at 400 searches a second with an empty buffer. The buffer reached 3.25M with every read-after-write probe passing, and
then the kernel killed the node for lack of memory. It came back with 20,000,000 listings after five minutes of reading from swap. The expected state was lost, so no model comparison followed.

## Memory limit

The limit is on chunks that wait for a flush, summed over the node. A limit that included every growing chunk could be reached by idle shards alone, and nothing would ever free it.
