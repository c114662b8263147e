# Search caches

Segments are now [searched in place](postings-format.md), so the cache no longer holds their postings. [The last section](#after-the-stored-format) says what it holds; the others describe the first design.

## Problem

The executor reads decoded postings, and decoding costs 4 to 15 ns a posting, so it needs a cache. 70% of search texts repeat, but with other filters, sorts and page sizes, and after other updates. No cached answer may be stale, and memory is limited.

## Options

| Option | Verdict |
|---|---|
| Whole responses | Invalid after every update. |
| Decoded postings, by leaf | Chosen. Terms never change in a leaf, so there is nothing to invalidate. |
| Every match of a text, by leaf | Not built. About 700 matches for each of 100,000 texts is more memory than the postings. |
| The best 128 to 768 matches of a text, by leaf | Chosen, for texts that recur. |

A ranking ignores filters and deletions, and its key includes the term weights. A search filters it from the top, and stops at k hits. If the filter leaves too few, it offers none of them and ranks the leaf itself, so the two paths never mix. Rankings also remove the cost of ties, for one-word searches and for searches with only filters.

Building a ranking costs several searches. Admitting at the second request raised the hit rate from 36 to 42% and the mean from 170 to 180 µs, so it is the fourth.

## Results

`kavra bench engine`, 2M listings, on an overloaded machine. Rows of one group ran at the same time.

| Cache | Query µs, by round | Postings hits | Ranking hits |
|---|---|---|---|
| Everything, 100,000 searches a round | 170, 143, 183, 138 | 80% | 37% |
| No rankings | 232, 164, 194, 184 | 82% | |
| 95 MiB (stopped after two rounds) | 445, 497 | 48% | 5% |
| 341 MiB, 20,000 searches a round | 336, 180, 175 | 80% | 30% |
| 256 MiB | 340, 213, 187 | 73% | 27% |
| Off | 2,150, 2,149, 1,834 | | |

Rankings gain about a fifth, and a search with a text never seen before takes 153 µs, so the speed does not rest on repeated texts. It does rest on decoded postings: without them every search decodes whole lists that Lucene's scorers would skip through, and is slower than they would be. That is the price of having one executor.

## Size

At 7.8M listings a 1 GB cache thrashed: searches on title and description took 1,130 to 1,350 µs, nearly all of it decoding descriptions, whose scores seldom matter beside a boosted title. Long fields now keep one byte a posting and no tiers, and look lengths up when they score. A miss no longer reads a length for each posting. Those searches fell to 380 to 520 µs, and the mean from 558 to 346. The price is that a first search for one frequent term in a long field scores every match.

The cache still wants about 250 bytes a listing on the benchmark's mix, which is far over the goal of 100 bytes for everything. Postings in a mapped file of our own would move that memory to the page cache, and add as much to the disk.

## Structure

The first cache had a hash table for each leaf. A lookup is about ten dependent cache misses, and a search repeated it for 4 keys in 7 leaves. Now one lookup returns a key's entries in all leaves, and touches them together. Measured together with the next change, it gained 2% in one round and 16% in another, which is within the noise.

The growing buffer chunk cannot be cached as a whole, and decoding it for every search was a fifth of query time. Frequent terms are now kept in append-only arrays that each search extends. Phrases, patterns and ordinals are kept until the next document arrives: a comparison with OpenSearch on an index without writes showed keyword sorts and multi-valued facets up to 10 times slower than theirs, because the last chunk never froze.

Eviction is CLOCK, written here rather than taken from Caffeine, because entries are removed by leaf and looked up by key across leaves, and a hit should write no shared memory. The two were not compared. Keeping its lists in `LinkedHashSet`s cost 3% of query time, so they are intrusive.

## After the stored format

What remains is rankings, phrases, patterns, keyword ordinals and the terms of buffer chunks. Texts never end, so rankings and phrases would in time fill any capacity, and a wildcard scan could evict them. They now have a pool of their own, a sixteenth of the capacity; the main job leaves the other pool nearly empty.

Rankings still matter: with that pool cut to 0.25 MB, queries took 112 and 114 µs against 91 and 89. The switch that turned them off alone was removed, since a capacity of 0 now does little else.

Caching every match of a recurring text, for sorts and counts, was estimated at 4 to 7% from the hit rates, and not built.

## Large shards

**A ranking's key no longer has the weights.** New statistics used to invalidate every ranking at once. Now a ranking records the weights that gave its scores. Under others, its documents are scored again from the top, and the largest ratio of a new weight to an old one bounds all later documents. It is computed anew only when that no longer decides the hits.

**Its size follows the hits asked for**, 8 for each; 4, 5 and 12 were within 2% of each other. One of 48 shards is asked for 3 to 5, so the cache held 1 MB where it had held 6, with the same hit rate. A query with only filters keeps up to 1,024: with 120 it fell back to a scan, and took twice as long. Texts now get a third of the capacity instead of a sixteenth, and the counter of repeats up to 8 million slots instead of 262,144.

**Caching all matches of a text was built (00cdecb) and removed.** After 190,000 searches of 2M listings, the next 60,000 took 122.4 µs with it and 122.2 without. Sorted searches of two fields gained 6%, and filling the cache cost as much. Admitting at the second request instead of the fourth raised ranking hits from 32 to 37%, and the mean to 127.

**Frequent terms are cached as bitmaps on the heap.** They get most probes, and a verified copy needs no checksums. That gained 14% at 2M listings, for 110 to 150 MB. A bitmap is admitted only while its pool is under half full, so it never evicts anything, and a small heap does not rebuild bitmaps in a loop.

## A change of the scoring function

`norms` and `similarity` can change on a live index. A ranking's key had neither, and tiers that were built on demand used the function of the first
search. After a change, searches returned the old hits, or pruned by bounds that no longer held. The key now has those parameters, and kept tiers always use
the default function, as stored ones do. Dropping a leaf's cache at every change of the schema would be simpler, but each dynamic field would then empty it.
`ScoringChangeTest` failed in all three of its cases.

## Longer rankings, and opened terms

A ranking that filters exhaust four times is computed again at six times its length, up to 1,024. At 2M listings that gained about 2%, within the noise.

Opening a term of a 150M segment reads and verifies 18 kB of block summaries, for its documents and again for its repetitions. Once the
[co-occurrence index](cooccurrence-index.md) left only tens of documents to probe, that would have been most of a search, so the opened sets are cached too.
