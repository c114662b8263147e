# Query execution

## Problem

A search may cost about 150 µs of query time on 2M listings, and 200 µs or less on a 7.8M partition. Early experiments had plain Lucene at 175 µs on 2M short titles and 451 to 1,249 µs on 8M, with no updates, no hit count and no second field. The same experiments reached 20 to 65 µs on uncompressed arrays, but only by ignoring repeated terms, which changed up to 42% of the top-10 lists. Results must stay exact, be the same in the buffer and in segments, and the work must be able to yield.

## Options

| Option | Verdict |
|---|---|
| Lucene's scorers, with our columns as filters | Not built. 10 to 14 µs a segment before any document is read, and term expansion and automaton building cannot yield. |
| Lucene for most queries and special executors for the common ones | Not built. Every feature exists twice, and the two must round alike, or a hit's score depends on its leaf. |
| One executor of our own over decoded postings, with Lucene as the file format | Chosen. |

A term, a phrase and a wildcard all decode to the same structure: a bitmap with ranks from one document in 64, and below that a sorted array with a small bitmap as its directory. Both answer a probe in constant time, so a matcher has no position. That is what lets ranking visit documents best first, lets any step be the last of a time slice, and keeps the inner loops free of branches.

Ranking takes each term's best documents in tiers and evaluates them completely, which lowers the bound on all other documents (Fagin's threshold algorithm). Repeated terms are simply the first tier. What is left is turned into a Boolean condition, such as "at least two of these three terms", and scanned as bitmaps.

## Roofline

The work is memory access, not arithmetic. We first assumed that a core streams 30 GB/s, or 2 ns a cache line. A loop that probes a 250 KB bitmap with 3,000 sorted documents took 1.4 ns a probe when the bitmap was cached, and 7 to 12 ns when it was not, in three different forms of the loop. So on this machine, under load, a line costs about 8 ns however it is fetched. The line counts are estimates for a two-word search on 2M listings:

| Part | Cache lines | µs |
|---|---|---|
| Find 3 keys in the cache, for 7 leaves | 12 dependent, 80 overlapped | 2 |
| Probe a 250 KB bitmap with 3,000 documents | 2,200 | 18 |
| Score 1,500 matches in two terms | 2,000 | 16 |
| Filters and tie keys of the competitive ones | 300 | 3 |
| In the 30% of searches that count with a filter, one line a match and column | 1,500 to 25,000 | 12 to 200 |

That is about 8,000 lines, or 70 µs, with every term cached. We measure 138.

## What each change gained

`kavra bench engine`, 2M listings, third round of 60,000 searches. The machine was shared and overloaded, and one build varied by 40% between runs. So the builds of a comparison ran at the same time, and fetch time, which none of them changes, is the control. Each row is one run, not three, and the rows come from four such groups. Every build gave the same hash of all answers.

| Change | Query µs | Fetch µs | Ratio |
|---|---|---|---|
| First version (it already had tiers) | 297 | 79 | 3.8 |
| Columns and live bits read in tight loops; filters applied in small parts | 304 | 83 | 3.7 |
| Tie keys read in batches | 275 | 75 | 3.7 |
| Value index for sorts ([sorting.md](sorting.md)) | 181 | 63 | 2.9 |
| Bulk reading of the write buffer, and no tiers for it | 159 | 57 | 2.8 |
| Conjunction sizes estimated as correlated | 159 | 54 | 2.9 |
| Counting in a pass of its own; set sizes as lower bounds | 204 | 79 | 2.6 |
| Cached rankings ([search-caches.md](search-caches.md)) | 144 | 64 | 2.3 |
| One cache lookup for all leaves; the growing chunk's postings extended | 168 | 77 | 2.2 |
| Frequencies alone for long fields | 173 | 93 | 1.9 |

The last ratio is not all gain: fetch slows more than the query under memory pressure. That change was for 7.8M listings, where it took the mean from 558 to 346 µs.

The first and the final version, run side by side three times (second round of 30,000 searches): 346 against 175 µs, 358 against 161, and 294 against 129. At 7.8M listings the final version takes 286 µs with all the cache that it wants, and fetch another 97, so the goal of 200 is missed.

## Wrong guesses

- **Tie keys and column loops looked like 18% of the profile, and batching them gained 3%.** The misses moved; their number did not.
- **The cost model's constants hardly matter.** A tier document at 20 ns instead of 8, tiers at 15% of a scan instead of 50%, and independent instead of correlated terms gave 169, 161 and 171 µs against 170.
- **Probing a phrase's candidates against cached term sets** before advancing Lucene's postings made phrases no faster (164 to 187 µs against 156 to 181). **Stopping a union's probes at the first matching clause** changed nothing either. Both were removed before they were committed.
- **Ordering each segment's documents by category** should put a search's postings, columns and tie keys on few cache lines. Loading the listings in that order gave 218 µs against 208: all-word searches gained up to 12%, and the rest lost as much. The likely cause is that the sparse set's directory assumes spread-out documents, and falls back to binary search in a cluster. It would need a set made of runs, and merges that reorder, before it is worth another try.
- **Small leaves were supposed to be cheap.** The 1.6M-document segment took 84 µs, three segments of 131,000 took 32, three of 30,000 or fewer took 16, and the growing chunk 28. A leaf costs 5 to 10 µs however small it is, nearly all in dependent misses and in decoding terms that it has not seen yet.

## What was left of the first design

A profile of the main mix had counting with filters at 26%, of which half is one cache miss a match and column; decoding on cache misses at 26%; tiers at 16%; and the competitive scan at 14%. Range bitmaps that the writer maintains would remove some of the column misses, for at most 10%; they came later.

## Searching in place

Postings moved into a [format of our own](postings-format.md), which left a warm search as fast as it was. These changes followed.

Separate processes on this machine differ by up to 40% even when they run at the same time, which hides a gain of 5%. So from the second row on, both builds ran in one JVM, under two class loaders, and took turns of 1,000 searches on one thread. Equal builds then agree within about 2%.

| Change | Query µs before | After |
|---|---|---|
| [Range bitmaps](range-filters.md), split loops with SIMD compaction, and no second membership test when scoring (ba7e3f8) | 134, 124, 157 | 115, 104, 147 |
| One term lookup for all segments, a cursor into the growing chunk's lists, a sort's threshold as a filter (c38b496) | 97, 98, 90, 92 | 97, 96, 90, 91 |
| A fixed cost for each tier, 20 ns for each ranked document, fewer plans (ecd9559) | 76, 70, 75 | 74, 67, 73 |
| Rankings of 64 to 384 matches instead of 128 to 768 (512 was shipped) | 74, 67, 73 | 72, 65, 73 |

All of it together, against the build before the new format (8d476fe), in separate processes at the same time and with equal answer hashes:

| Round of 40,000 searches | Before | After (ef7757e) |
|---|---|---|
| First, in a new JVM | 308, 270, 269 | 247, 205, 231 |
| Third | 170, 154, 167 | 155, 126, 124 |
| Third, cache off | 1,834 in an earlier run | 208 |

So a warm query gained only 9 to 26%. A full partition went from 459 and 856 µs to between 313 and 533 at 1,000 searches a second. Two more runs of c38b496 gave 284 and 344, and one of ba7e3f8, straight after the load and 25,000 searches, 436.

**Branch-free compaction was the wrong loop.** `documents[kept] = document; kept += bit` stores to an address that depends on the previous load, and the processor then hardly overlaps the misses. That is why the roofline above found 8 ns a line "however it is fetched". Nanoseconds for each probe of a bitmap:

| Loop | Cached | From memory, one probe in four lines |
|---|---|---|
| Probe and compact at once | 0.99 | 13.6 |
| Collect 64 bits in a register, then compact | 1.04 | 15.1 |
| Load all, then compact | 1.09 | 5.5 |
| Load all, then compact with the Vector API | 0.50 | 5.4 |
| Vector gather and compact | 0.70 | 5.5 |

The Vector API is far slower than scalar code until C2 has compiled it, so a background thread exercises it and switches only when it wins.

A bug in the planner showed up on the way: two column filters became one word intersection, which the ranker did not recognize as costly, so it applied them before the threshold instead of after it.

### What failed

- **Ordering documents by category failed again.** On the new format it made searches 16 to 20% slower (102, 117 and 158 µs against 88, 98 and 136), even with a branch-free search of overfull buckets. Cache misses in bitmaps and columns halved, but a list's directory has one resolution for the whole leaf, so every probe into a cluster is a binary search. It needs containers for each range of documents, a planner that knows local densities, and merges that reorder. The profile puts its gain near 20%.
- **Admitting a ranking at the 2nd or the 15th request** instead of the 4th: 142 and 137 µs against 136.
- **Cost constants again did not matter**: tiers at 60% of a scan instead of 20%, or probes at twice their cost, stayed within 2%.
- **`-XX:LoopMaxUnroll=2` and `-XX:-UseCountedLoopSafepoints`** showed no gain.

### What is left

A mean search of 2M listings makes about 2,500 bitmap probes, 1,300 list probes, 1,600 reads of columns and live bits and 500 of lengths, and reads 6,700 bitmap words, in about 90 batches. Those take 40% of its time, term lookups 7% and tie keys 3%; no other class has 4%. The same search repeated at once, with its data in the processor's caches, takes 57% as long. Small segments now cost in proportion to their documents, and the growing chunk 10%.

## Facets

Result pages with four facets first took 3,721 µs. A fifth of that was hashing every distinct term of every leaf, and a seventh was inverting the write buffer's keyword fields for each search. Now a plain facet counts by the leaf's own term ids and keys each term once, in id order; the buffer keeps those ids; ordinals are packed into 1 to 32 bits; and ranges are counted without branches. Together: 1,383 µs. They were not measured one by one.

## Yielding

Measuring the CPU time between polls of the time slice, over the expensive searches, gave a p99 of 172 µs but a p99.9 of 2.3 ms. The long steps were all one facet keying 20,000 brands at the end of a leaf. In steps of 1,024 terms the p99.9 is 0.4 ms.

## Can the tests fail?

The property test passed on its first run, which proved little, so we planted three bugs. It caught a sort that ignores updated documents, and a cached ranking used although the filter left too few hits. It missed a tier bound that was 10% too low, because its leaves are too small for tiers to decide a ranking. `PruningTest` was added for that, and catches it.

## Placement independence

OpenSearch keeps the first 50 expansions of a fuzzy term or phrase prefix on each shard, so hits depend on placement and on deleted documents. Choosing 50 for the whole cluster needs an extra round for each search, since a cached choice would miss a word that was just written. We match all expansions, and refuse `max_expansions`.

Wildcards are matched directly against each term. An automaton skips terms faster, but building it can take exponential time and cannot yield.
