# Where a leaf search spends its time

## Problem

The main job on `small` needs about 230 µs for a search and its updates to reach 20 times OpenSearch, and took over 500. Query and
fetch are 44% of a node's samples. A 16M shard was to take 40% of the time of release 0.1.0, and took 90%.
[Earlier tuning](block-postings.md) could not see a gain under 7%.

## The machine

A C loop over huge pages, on the shared AMD EPYC virtual machine of all figures below:

| Array | Dependent load, ns | Independent load, ns |
|---|---|---|
| 512 KiB | 10 | 1.7 |
| 2 MiB | 203 | 5.4 |
| 32 MiB | 209 | 17 |
| 512 MiB | 350 | 19 |

Other tenants fill the third-level cache, so anything outside the 1 MiB second level costs a memory access.

## Roofline

Running each search twice on 2M listings, the second run took 61% of the time of the first. So perfect prefetching would gain
1.6 times, and 20 times OpenSearch needs fewer instructions as well. No method has over 7% of the samples.

| Part of a search of 2M listings in three leaves | Share |
|---|---|
| Fetch, of about 20 hits | 24% |
| Finding terms and filters in each leaf | 18% |
| Bitmaps of dense blocks | 12% |
| Scoring and collecting | 10% |
| Tiers | 10% |
| Lists of sparse blocks | 7% |
| Parsing and compiling | 6% |

A small segment or a buffer chunk costs 11 to 20 µs whatever its size, and the large segment 110. A search whose ranking is cached
still takes 62 µs, mostly in those small leaves. Any-word searches by relevance are 13% of the searches and 30% of the query time.

## Method

Two processes of one build differed by up to 5%, even with their threads rotating over the same cores. So each change got a bit in
a mask, which was drawn at random for every search. One run of 180,000 to 400,000 searches then measures a dozen changes at once.
Each search's time was taken relative to the mean of its kind. Unused bits show the noise: up to 0.6% at 2M listings, and 1.7% above.

## What each change gained

Change of mean query CPU, in percent. The 42M shard is searched as one of 48.

| Kept | 2M | 16M | 42M |
|---|---|---|---|
| Load and verify a line word by word, not after a bulk copy | −2.3 | −3.6 | −4.2 |
| Treat a set as sparse throughout if its dense blocks average under 24 members | −1.3 | −2.7 | −1.8 |
| A directory for heap lists of over 1,024 members | −1.3 | −2.4 | −0.7 |
| Probe bitmaps before lists | −0.5 | −0.6 | −2.8 |
| No strata for a query with under one match in 10,000 documents (−2.0 with distinct texts) | −0.9 | −0.8 | +0.8 |
| Ranks from the heap copy of a frequent term. Only phrases need them, which are 6 to 10% of the time. | −0.3 | −0.5 | −0.6 |

Together that is 7 to 10%. Counting the common blocks of two summaries in a vectorized loop was not measured alone.

| Not kept | Result |
|---|---|
| Dropping redundant leads of a weighted union; never enumerating a term's repeats beside the term (9a1a8535) | Within the noise |
| Ending a list scan at the last selected block (9a1a8535) | Within the noise |
| Touching the first line of every source before the others (9a1a8535) | Fetch: 0% at 2M, −4% at 16M |
| A cache of all matches of a text, tried [again](search-caches.md) | +0.6, −2.1 and −1.9 |
| Tiers for half or twice the share of a scan; steps three times as long; value tiers half or twice as readily | Within the noise, or up to 1.7 worse |
| Probing in place of words three times as readily | +2.4 |
| Windows of 10 blocks in place of 21 | +1.2 to +2.6 |
| Testing blocks without a branch | +1.4 to +2.0 |
| Scalar compaction of small batches; one gather for both ends of a frequency; touching a window's runs or the next containers first | Within the noise |
| In leaves under 200,000 documents: no range index, no tiers, or no exact bound for a rare buffered term | Within the noise |
| Touching the dictionary entries of all terms first; sorting hits by counting | Within the noise |
| Heap bitmaps from one document in 512 | No visible gain, for three times the memory |
| JVM options, in separate processes: AVX2, allocation prefetching, no safepoints in counted loops, less inlining | Within 5%. Less loop unrolling cost 15%. |

## Against release 0.1.0

`kavra bench engine --listings 16000000 --description-percent 10`, with a 4 GB cache and one update a search. The old engine (179d2bc, which has
the same generator) ran at the same time. Query and fetch, µs in the fourth round of 40,000 searches:

| Run | Old | New |
|---|---|---|
| 1 | 406 | 280 |
| 2 | 441 | 296 |
| 3 | 387 | 313 |

The medians give 73%. The hash of all answers was the same before and after the changes above.

## Wrong guesses

- **That instruction cache misses were the fixed cost.** Cheap searches alone ran only a quarter faster than among the others.
- **That allocation evicts the hot data.** A search allocates 66 kB. Without the fetch and its 26 kB, the query was no faster.
- **That any-word searches choose their leads badly.** Traces show that they read 2 to 5 bitmaps over most of the segment, since
  frequent words alone can reach the threshold. That is within about twice the time of loading those lines.

## What is left

Gains are shares of a node's CPU on `small`, estimated from the profile. Only the first had a prototype: a single-threaded ring of
512 MB, which cut the fetch by 36%.

| Change | Gain | Cost |
|---|---|---|
| A cache of decompressed sources | 4% | Hundreds of MB outside the heap. A large shard fetches under one hit a search, and gains nothing. |
| One replica merges, and the others copy its segments | 7% | Replicas could no longer choose their own leaves. |
| A source dictionary of half the size | 1% | 3% more disk |

The constants of the planner are near their best values. A factor of two needs another design for small leaves and for the fetch.
