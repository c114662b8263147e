# Block postings

## Problem

A query on a shard of 42M listings took 1,125 µs, and 330 is what 150,000 searches a second can pay. Ordering a segment by topic had failed twice ([query-execution.md](query-execution.md)), because a list's directory had one resolution for the whole leaf, and the planner knew one density for each term. The files also needed [checksums at every read](postings-checksums.md), and had to get smaller.

## Options

| Option | Verdict |
|---|---|
| Evaluate one block at a time, with bounds for each term in each block | A throwaway prototype took 233 µs on clean data, but 519 with 10% of listings misplaced: a block with one stray posting costs nearly as much as a full one. Not built. |
| A directory entry and a container for each block | Not built. Most terms have under one posting in a block, so about 30 bits a posting. |
| Containers of one cache line with any range, block summaries, and batches that span blocks | Chosen (69d8219). |

A line holds 384 bits beside its range, rank and checksum. So a block has 3,072 documents, eight lines, and not 4,096.

No term stores bounds by block. A segment is ordered by length within each topic, so the shortest document of a block bounds every term in it. Blocks are grouped into a few **strata** by that length. In a stratum, a term that occurs once has a much lower bound than one that is repeated, and the repeating documents are a set already. So the threshold becomes a weighted condition over the sets of the terms and of their repeats, which dense blocks evaluate with a bit-sliced adder.

## Method

The machine ran 20 to 110 other threads on 24 cores, and one build varied twofold. So variants took turns of 500 searches on one thread of one JVM, with a class loader for each build. The order of the turns still moves a variant by up to 7%. Every variant gave the same hash of all answers. "Before" is the old format and executor **on the same clustered segment** (93812aa). 8M listings are searched as one of 48 shards, and 2M as the only shard.

## What each change gained

Mean query µs. Only the two numbers of a row are comparable.

| Change | Listings | Without | With |
|---|---|---|---|
| Everything | 8M | 301 | 202 |
| Everything | 2M | 163 | 157 |
| Everything, on Icecat's 19,406 real titles resampled with a tenth of their words dropped, caches off | 2M | 253 | 181 |
| Repeats as conditions | 8M | 296 | 202 |
| | 2M | 240 | 200 |
| Tiers, which the old executor had too | 8M | 276 | 175 |
| Strata | 8M | 204 | 175 |
| Phrase positions only for candidates | 8M | 200 | 175 |
| Tiers filtered by the threshold, any-word searches | 8M | 358 | 349 |
| Popularity: the least value through the range index, not the bounds of 64 documents | 8M | 302 | 267 |
| Heap bitmaps of frequent terms (06ea2f5), after the rows "Everything" | 2M | 170 | 147 |
| Postings probed before columns (c53d031), after those too | 2M | 149 | 146 |
| `multi_match` with a tie breaker, which was not pruned | 2M | 21,051 | 1,101 |
| `most_fields`: nested sums flattened | 2M | 4,894 | 802 |

The first version was 12% slower than the old executor at 2M. Concatenating the words of scattered blocks, counting a subset and growing the tiers of the value index brought it to 4% faster; they were not measured one by one.

| Postings and dictionaries, bytes a listing | Before | First version | Final |
|---|---|---|---|
| 2M listings | 403 | 345 | 328 |
| 8M, descriptions a tenth as long | 138 | 154 | 107 |

The first version gave summaries to sets with fewer members than the summary had bytes. Rare terms now sit in the dictionary, and tiers hold an eighth of a term, not a quarter.

## Against the goals

One run each. The first three rows ran beside 60 to 130 runnable threads on 24 cores, with a 1 GB cache. The last three ran beside about 20, with heap bitmaps and an 8 GB cache. The rows with caches off show how much of the difference is the machine.

| `kavra bench shard`, query µs by round of 50,000 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Main job | 1,154 | 469 | 437 | 436 | 418 |
| Caches off | 1,283 | 532 | 480 | 534 | |
| Popularity | 1,458 | 831 | 718 | 747 | |
| Main job (c53d031) | 1,206 | 339 | 302 | 291 | 331, then 304 |
| Caches off | 1,207 | 512 | 444 | 418 | 415 |
| Popularity | 1,416 | 563 | 551 | 565 | |

Compiling and fetching add about 21 µs. The goal of 330 is met with no margin, and without transport; those of 500 with caches off and of twice the cost for popularity are met. Ranking hits were still rising, at 42%.

At 2M listings after 400,000 updates, 06ea2f5 and the unclustered engine of a4a4688 both took 147 µs, the latter with seven leaves against three. **So the small case did not get faster.** Sorted searches gained about 10%, and any-word and phrase searches lost 10 to 40%.

As the only shard of 16M listings, before the heap bitmaps, query and fetch took 492, 472 and 474 µs in rounds two to four. The engine of a4a4688 under the same generator (179d2bc), run at the same time, took 509, 567 and 517. **That is 90%, where the goal was 40%**, and the p99 rose from 3.4 to 5 ms. With 10 to 50 hits and a count to 10,000, most searches of several words enumerate every match, so little is pruned, and a checked probe or block costs several times an unchecked one. Clustering pays for the checks and the smaller files, and little more.

A search of 42M listings allocates 150 kB, most of it summaries of 1.7 kB each. That grows with the segment, by one bit a block for each summary. Steps between yields took 8 µs at the median, 0.2 ms at p99 and at most 2 ms, on 16M listings.

## What failed

| Experiment | Result |
|---|---|
| Giving each search its final threshold in advance | 5% faster. So no better order of visiting can gain much. |
| Bounds as if no term occurred three times, to size a third set | 4% to 9%, within the noise. Not built. |
| Touching every line of a window before reading it | No gain |
| Skipping the prefetch pass for neighbouring probes | No gain |
| An adder of four digits instead of five; longer steps; tiers at 3% to 25% of a scan | Within 3% |
| Heap bitmaps from one document in 400 instead of 120 | No gain, for twice the memory |
| No tiers in small leaves | 3% slower |
| A cache of all matches of a text | No gain: [search-caches.md](search-caches.md) |

## Roofline

We expected cache misses to decide, and planned for 7 ns a probe. **The work is bound by instructions.** With hot data, a bitmap probe takes 9.5 ns, a list probe 21, and the words of one block 85.

A mean search of 8M listings made 2,400 probes, read 1,370 lines and 1,240 column values, and scored 340 documents. At 5 ns a miss that is 15 µs of memory time, and at the hot costs about 50 µs. We measured 175 on the overloaded machine. Probes have 21%, words 16%, block summaries 7%, list scans 5% and columns 5%. The rest is spread over a hundred methods.

What is left is the stray postings of off-topic words, which each cost a probe, and searches of only general words, which no order makes local.

## Slower than before

| Search on 2M listings | Ratio | Cause |
|---|---|---|
| Page 90 of an any-word search | 1.35 | Scores 10 times as many documents, each with checked probes |
| An exact count of a negation | 1.18 | Checked bitmaps |
| A phrase in descriptions, with an exact count; a phrase prefix | 1.15 | Checked probes |
| A fuzzy match | 1.06 | Checked dictionary records |
