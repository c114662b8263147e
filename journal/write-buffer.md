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

![CPU time of a search against the backlog](../docs/images/backlog.svg)

| Added | Plain scan | Chunks that double, up to 512,000 | Chunks by the square root of the backlog | Chunks of 131,072 (chosen) | Indexing not paused |
|---|---|---|---|---|---|
| 0 | 0.62 / 8.6 | 0.31 / 1.9 | 0.24 / 1.3 | 0.18 / 0.9 | 0.20 / 1.0 |
| 0.5M | 12 / 103 | 0.66 / 4.9 | 0.33 / 1.4 | 0.37 / 1.9 | 0.37 / 1.6 |
| 1M | 28 / 215 | 1.02 / 10.6 | 0.50 / 2.2 | 0.37 / 1.7 | 0.38 / 1.9 |
| 2M | 33 / 241 | 1.25 / 12.3 | 0.56 / 2.5 | 0.46 / 2.1 | stopped at 1.5M (0.65 / 5.1) |
| 3M | 70 / 531 | 1.46 / 13.5 | 0.60 / 2.8 | 0.65 / 3.4 | |

The scan's points have 250 searches each, so its p99 is rough. Its first row has the same empty buffer as the others but was timed later, on a busier machine, so its other rows may be up to three times too high as well. Up to 1M, where both were measured cleanly, a search over the backlog cost the same as one over the same documents in segments. The columns come from different commits, and the searcher got faster between them: compare each with its own first row.

Doubling was the first design, on the guess that the number of chunks was what mattered. It was not. The searcher caches decoded postings for leaves that no longer change, and decoded the growing chunk again for every search, so a growing chunk of 512,000 documents cost more than 25 frozen ones. Sizing chunks by the square root of the backlog balanced the two costs. Later the searcher learned to extend its cached postings as a chunk grows, and bulk loads wanted larger chunks as well, so one rule replaced the formula: four times the normal size whenever another chunk waits for its flush.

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

## Memory limit

The limit is on chunks that wait for a flush, summed over the node. A limit that included every growing chunk could be reached by idle shards alone, and nothing would ever free it.
